//go:build !linux

package transport

func (*queuedSocket) isAcknowledged() bool { return false }
