package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	// streamTickInterval is the resolution of heartbeats. One ticker serves all streams, so that a busy
	// stream costs no timer.
	streamTickInterval = heartbeatInterval / 2
	// After quietTickCount ticks without a call, one tick stands for that many until the next call.
	quietTickCount = 20
)

// streamSet holds the open streams of a server, which fasthttp neither counts nor drains.
type streamSet struct {
	count      atomic.Int64
	isDraining atomic.Bool
	// activity has a value after a call, while one is pending, and during a drain.
	activity protocol.Wakeup

	mutex     sync.Mutex
	members   map[*stream]struct{}
	isTicking bool
}

func (server *Server) handleStream(exchange *Exchange) {
	upgrader := ws.Upgrader{Header: ws.HandshakeHeaderHTTP(http.Header{
		linestream.NodeHeader: {server.backend.GetCluster().FormatNode(server.backend.GetNodeID())},
	})}
	upgrader.Protocol = func(name []byte) bool { return string(name) == callframe.Subprotocol }
	var handshake bytes.Buffer
	negotiated, err := upgrader.Upgrade(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(exchange.http.Request.Header.Header()), &handshake})
	if err != nil {
		exchange.http.Response.Header.Set("Upgrade", "websocket")
		exchange.http.Response.Header.Set("Sec-WebSocket-Version", "13")
		server.Reject(exchange, problemUpgradeRequired, fmt.Sprintf("path=%s requires a WebSocket handshake: %v", linestream.Path, err))
		return
	}
	authorization := bytes.Clone(exchange.http.Request.Header.Peek("Authorization"))
	socket, newConn := unwrapConn(exchange.http.Conn()), linestream.NewConn
	if negotiated.Protocol == callframe.Subprotocol {
		newConn = linestream.NewFrameConn
	}
	exchange.http.HijackSetNoResponse(true)
	exchange.http.Hijack(func(source net.Conn) {
		stream := newStream(server, newConn(socket, source, ws.StateServerSide), authorization)
		server.streams.addStream(stream)
		defer server.streams.removeStream(stream)
		_ = socket.SetWriteDeadline(time.Now().Add(writeTimeout)) // A failure shows in the write.
		if _, err := handshake.WriteTo(socket); err == nil {
			stream.serveCalls()
		}
	})
}

func (set *streamSet) addStream(added *stream) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if !set.isTicking {
		set.members, set.isTicking = map[*stream]struct{}{}, true
		go set.runTicker(added.server.backend)
	}
	set.members[added] = struct{}{}
	set.count.Add(1)
}

func (set *streamSet) removeStream(removed *stream) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	delete(set.members, removed)
	set.count.Add(-1)
}

// runTicker also relays the backend's stall notices. It ends once no stream is left.
func (set *streamSet) runTicker(backend Backend) {
	ticker, quietCount := time.NewTicker(streamTickInterval), 0
	defer ticker.Stop()
	for {
		tickCount, activity := 1, protocol.Wakeup(nil)
		if quietCount >= quietTickCount {
			tickCount, activity = quietTickCount, set.activity
		}
		select {
		case id := <-backend.GetStallNotices():
			set.broadcastEvent(streamEvent{stalledNode: backend.GetCluster().FormatNode(id)})
		case <-activity:
			quietCount = 0
			ticker.Reset(streamTickInterval)
		case <-ticker.C:
			if !set.tickStreams(tickCount) {
				return
			}
			if quietCount++; quietCount == quietTickCount {
				ticker.Reset(quietTickCount * streamTickInterval)
			}
		}
	}
}

func (set *streamSet) broadcastEvent(event streamEvent) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for member := range set.members {
		member.addEvent(event)
		member.writerWakeup.Signal()
	}
}

// tickStreams reports false if no stream is left.
func (set *streamSet) tickStreams(tickCount int) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for member := range set.members {
		member.handleTick(tickCount)
	}
	set.isTicking = len(set.members) > 0
	return set.isTicking
}

// waitUntilDrained closes the streams that remain when ctx ends.
func (set *streamSet) waitUntilDrained(ctx context.Context) error {
	for set.count.Load() > 0 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if len(set.members) == 0 {
		return nil
	}
	for member := range set.members {
		member.conn.Close()
	}
	return ctx.Err()
}
