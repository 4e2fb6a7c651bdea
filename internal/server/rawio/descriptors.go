package rawio

import (
	"math"
	"syscall"
)

// GetDescriptorLimit returns the number of files and sockets that the process may have open.
func GetDescriptorLimit() int {
	var descriptors syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // Fails only for an invalid argument.
	return int(min(descriptors.Cur, math.MaxInt32))
}
