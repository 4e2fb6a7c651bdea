//go:build !linux

package threads

import "context"

// RunDedicatedThread returns at once, because only Linux has a caller of StartJob.
func RunDedicatedThread(context.Context) {}
