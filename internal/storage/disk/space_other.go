//go:build !linux

package disk

import "syscall"

func getCountUnit(info *syscall.Statfs_t) uint64 { return uint64(info.Bsize) }
