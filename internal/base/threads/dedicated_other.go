//go:build !linux

package threads

// dedicatedThread does nothing, because only Linux has a caller of StartJob.
type dedicatedThread struct{}

func (*dedicatedThread) setRunning(bool) {}
