//go:build !linux

package disk

// BootMemory outlives its process only on Linux.
type BootMemory struct{ Bytes []byte }

// OpenBootMemory returns zeroed memory, as after a reboot.
func OpenBootMemory(_, _ string, size int) (*BootMemory, error) {
	return &BootMemory{Bytes: make([]byte, size)}, nil
}

// IsInMemory is true, because the memory has no file.
func IsInMemory(string) bool { return true }

// RemoveBootMemory does nothing.
func RemoveBootMemory(_, _ string) error { return nil }

// RestoreFile does nothing.
func (*BootMemory) RestoreFile() (wasDeleted bool, err error) { return false, nil }

// Close does nothing.
func (*BootMemory) Close() error { return nil }
