package transport

import "golang.org/x/sys/unix"

// isAcknowledged reports whether the peer's kernel acknowledges what is sent, whether or not its process reads it.
func (socket kernelSocket) isAcknowledged() (isAcknowledged bool) {
	raw, err := socket.tcp.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(descriptor uintptr) { // Fails only if the socket is closed.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		isAcknowledged = err == nil && info.Bytes_acked > 0 && info.Retransmits == 0 && info.Probes == 0
	})
	return isAcknowledged
}
