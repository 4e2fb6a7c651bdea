package httpapi

import (
	"io"
	"sync/atomic"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	// maxLargeReads bounds the requests in progress on each route that has isLargeRead. Package poolview bounds audits and lists.
	maxLargeReads = 128
	// maxLongPolls bounds the requests that wait for events. One burst of events gives each of them a full page.
	maxLongPolls = 256
)

// readSlot is a request's part of a count of requests in progress.
type readSlot struct{ count *atomic.Int32 }

// acquireSlot exchanges any slot that the request has for one of count. It reports false if limit of those are in use.
func (slot *readSlot) acquireSlot(count *atomic.Int32, limit int) bool {
	if slot.count == count {
		return true
	}
	if int(count.Add(1)) > limit {
		count.Add(-1)
		return false
	}
	slot.releaseSlot()
	slot.count = count
	return true
}

func (slot *readSlot) releaseSlot() {
	if slot.count != nil {
		slot.count.Add(-1)
	}
}

// runRoute calls the route's handler, unless too many of its requests are in progress.
func (server *Server) runRoute(exchange *Exchange, route *Route) {
	if !route.isLargeRead {
		route.handle(server, exchange)
		return
	}
	exchange.readSlot = &readSlot{}
	if !exchange.readSlot.acquireSlot(&server.largeReadCounts[route.index], maxLargeReads) {
		server.rejectExcessRead(exchange)
		return
	}
	route.handle(server, exchange)
	exchange.streamLargeBody()
	exchange.RunAfterResponse(exchange.readSlot.releaseSlot)
}

// streamLargeBody makes RunAfterResponse wait until a large body has been written, since it occupies memory until then.
func (exchange *Exchange) streamLargeBody() {
	response := &exchange.http.Response
	if !response.IsBodyStream() && len(response.Body()) > smallBodySize { // setBody has not put such a body in a pooled buffer.
		body := response.Body()
		response.SetBodyStream(&lineStream{connection: exchange.http.Conn(), timeout: writeTimeout, unread: body, err: io.EOF, handleEnd: func() {}}, len(body))
	}
}

// admitLongPoll gives a request that is about to wait a slot of its own kind, so that it excludes neither the reads
// that do not wait nor the connections of writers.
func (server *Server) admitLongPoll(exchange *Exchange) bool {
	return exchange.readSlot.acquireSlot(&server.longPollCount, min(maxLongPolls, server.connectionLimit/4))
}

func (server *Server) rejectExcessRead(exchange *Exchange) {
	if int(server.socketCount.Load()) > server.connectionLimit/2 { // Refused readers must not keep the connections that writers need.
		exchange.http.SetConnectionClose()
	}
	server.shedCounts[shedRequestLimit].Add(1)
	server.Reject(exchange, problemOverloaded, "too many reads of this kind are in progress")
}

// refusePoolRead responds to a request whose audit failed with code.
func (server *Server) refusePoolRead(exchange *Exchange, code protocol.Code) {
	if code == protocol.CodeOverloaded {
		server.rejectExcessRead(exchange)
	} else {
		exchange.writePoolRefusal(code)
	}
}
