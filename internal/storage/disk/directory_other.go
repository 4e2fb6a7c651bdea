//go:build !linux

package disk

import "errors"

// Other systems use the page cache and os.File.Sync.
const directFlags = 0

type asyncWriter struct{}

func newAsyncWriter() (*asyncWriter, error)   { return nil, errors.ErrUnsupported }
func (*asyncWriter) close() error             { return nil }
func (*asyncWriter) submit(durableWrite) bool { return false }

// IsCached is false, because only Linux can tell.
func IsCached(File, int64) bool { return false }
