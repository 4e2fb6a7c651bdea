//go:build !linux

package transport

func (kernelSocket) isAcknowledged() bool { return false }
