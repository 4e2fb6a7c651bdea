package httpapi

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// maxLargeReads bounds the requests in progress on each route that has isLargeRead. Package poolview bounds audits.
const maxLargeReads = 128

// runRoute calls the route's handler, unless too many of its requests are in progress.
func (server *Server) runRoute(exchange *Exchange, route *Route) {
	if route.isLargeRead {
		count := &server.largeReadCounts[route.index]
		defer exchange.RunAfterResponse(func() { count.Add(-1) })
		if count.Add(1) > maxLargeReads {
			server.rejectExcessRead(exchange)
			return
		}
	}
	route.handle(server, exchange)
}

func (server *Server) rejectExcessRead(exchange *Exchange) {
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
