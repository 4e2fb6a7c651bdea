package cpucache

import "unsafe"

//go:noescape
func loadRange(start unsafe.Pointer, size uintptr)
