package transport

import (
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// Each of these connections used to keep its slot for acceptTimeout, and a peer waited behind them.
func TestUnfinishedHandshakesDoNotExcludeAPeer(t *testing.T) {
	const surplusCount = 64
	for name, sent := range map[string]string{"silent": "", "incomplete TLS record": "\x16\x03\x01"} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t, networkOptions{siteCount: 1, nodesPerSite: 2, useTLS: true}).startAllNodes()
			var conns []net.Conn
			for range getHandshakeLimit() + surplusCount {
				conn, err := net.Dial("tcp", network.listeners[localNode+1].Addr().String())
				network.requireNoError(err)
				defer conn.Close()
				_, err = io.WriteString(conn, sent)
				network.requireNoError(err)
				conns = append(conns, conn)
			}
			t.Log("first response:", network.requireResponse(localNode, localNode+1, healLimit))
			for index, conn := range conns[:surplusCount] {
				network.requireNoError(conn.SetReadDeadline(time.Now().Add(healLimit)))
				if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
					t.Fatalf("connection index=%d is still open beyond limit=%d", index, getHandshakeLimit())
				}
			}
		})
	}
}
