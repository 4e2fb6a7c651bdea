//go:build !linux

package disk

// Other systems use the page cache and os.File.Sync.
const directFlags = 0

func getDirectAlignment(string) uint32 { return 0 }

type asyncWriter struct{}

func newAsyncWriter() *asyncWriter           { return nil }
func (*asyncWriter) close() error            { return nil }
func (*asyncWriter) submit(*writeGroup) bool { return false }

// IsCached is false, because only Linux can tell.
func IsCached(File, int64) bool { return false }
