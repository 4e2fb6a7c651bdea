//go:build !linux

package disk

// GetFileTimes implements FS. Only Linux reports birth times.
func (d *Directory) GetFileTimes(string) (FileTimes, error) { return FileTimes{}, nil }
