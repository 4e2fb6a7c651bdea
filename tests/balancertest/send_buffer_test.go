//go:build balancers

package balancertest

import (
	"net"
	"regexp"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

// A caller delays its acknowledgement of a single segment, so a buffer that holds only one stalls large responses.
func TestHAProxySendBufferHoldsSeveralSegments(t *testing.T) {
	const configPath = "../../deploy/haproxy.cfg"
	fixture := startNodes(t)
	fixture.startBalancer(configPath, terminationHost)
	bufferSize, err := strconv.Atoi(regexp.MustCompile(`tune\.sndbuf\.client (\d+)`).FindStringSubmatch(readFile(t, configPath))[1])
	requireNoError(t, err)
	for _, host := range []string{terminationHost, passthroughHost} {
		conn, err := net.Dial("tcp", net.JoinHostPort(host, fixture.port))
		requireNoError(t, err)
		socket, err := conn.(*net.TCPConn).File()
		requireNoError(t, err)
		segmentSize, err := unix.GetsockoptInt(int(socket.Fd()), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
		if _, _ = socket.Close(), conn.Close(); err != nil || 3*segmentSize > bufferSize {
			t.Errorf("host=%s has segmentSize=%d err=%v, expected at most a third of bufferSize=%d", host, segmentSize, err, bufferSize)
		}
	}
}
