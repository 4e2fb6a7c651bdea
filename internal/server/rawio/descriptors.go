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

// MaxConnections bounds the connections of clients, however many descriptors there are.
const MaxConnections = 16384

// GetConnectionLimit returns the number of connections that clients may have. It leaves a quarter of the descriptors to
// the disk and the peers, and a fifth of the rest to the connections that are being refused.
func GetConnectionLimit() int {
	descriptorLimit := GetDescriptorLimit()
	return min(MaxConnections, (descriptorLimit-descriptorLimit/4)/5*4)
}
