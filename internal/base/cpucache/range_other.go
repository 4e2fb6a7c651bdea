//go:build !amd64

package cpucache

import "unsafe"

// loadRange does nothing, because the gain was measured only on amd64.
func loadRange(unsafe.Pointer, uintptr) {}
