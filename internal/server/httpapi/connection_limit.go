package httpapi

import (
	"fmt"
	"log/slog"
	"net"

	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/server/rawio"
)

func getConnectionLimit(logger *slog.Logger) int {
	limit := rawio.GetConnectionLimit()
	if limit < rawio.MaxConnections {
		logger.Warn("the limit on open files reduces the connection limit", "open_files", rawio.GetDescriptorLimit(), "connections", limit)
	}
	return limit
}

// countingListener maintains front.socketCount, and closes each socket for which not even a refusal has room.
type countingListener struct {
	*backlogMonitor
	front *Frontend
}

func (listener countingListener) Accept() (net.Conn, error) {
	front := listener.front
	for {
		conn, err := listener.backlogMonitor.Accept()
		if err != nil {
			return nil, err
		}
		getSocket(conn).HandleClose = func() { front.socketCount.Add(-1) }
		if int(front.socketCount.Add(1)) <= front.connectionLimit+front.connectionLimit/4 {
			return conn, nil
		}
		front.shedCounts[shedConnectionLimit].Add(1)
		_ = conn.Close()
	}
}

// limitConnections rejects the first request of a connection beyond the limit, whatever its route.
func (front *Frontend) limitConnections(handleRequest fasthttp.RequestHandler) fasthttp.RequestHandler {
	return func(request *fasthttp.RequestCtx) {
		if !isInitialRequest(request, 1) || int(front.socketCount.Load()) <= front.connectionLimit {
			handleRequest(request)
			return
		}
		request.SetConnectionClose()
		front.shedCounts[shedConnectionLimit].Add(1)
		front.Reject(&Exchange{http: request}, problemOverloaded, fmt.Sprintf("the server has more than %d connections", front.connectionLimit))
		DiscardBody(request)
	}
}
