package disk

import "syscall"

// getCountUnit returns the bytes per unit of Blocks and Bavail. Bsize is only the preferred size of a transfer.
func getCountUnit(info *syscall.Statfs_t) uint64 { return uint64(info.Frsize) }
