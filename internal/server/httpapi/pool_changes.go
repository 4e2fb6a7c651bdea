package httpapi

import (
	"cmp"
	"net/http"
	"strconv"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	// PoolChangesPath serves a node's table to proxies. It is no part of the API. The number is that of the encoding.
	PoolChangesPath = "/proxy/1/pool-changes"
	// ContentTypePoolChanges is the type of an encoded protocol.ChangePage.
	ContentTypePoolChanges = "application/octet-stream"
)

// handlePoolChanges responds to a request without a position with 204, which only confirms that its token may read all pools.
func (server *Server) handlePoolChanges(exchange *Exchange) {
	exchange.http.Response.Header.Set("Cache-Control", "no-store") // A cached page would renew the age of stale rows.
	query := exchange.http.QueryArgs()
	if query.Len() == 0 {
		exchange.http.SetStatusCode(http.StatusNoContent)
		return
	}
	var err error
	parseNumber := func(name string, bitSize int) uint64 {
		number, parseErr := strconv.ParseUint(cmp.Or(string(query.Peek(name)), "0"), 10, bitSize)
		err = cmp.Or(err, parseErr)
		return number
	}
	since := protocol.ChangePosition{
		Epoch: parseNumber("epoch", 64), Version: parseNumber("version", 64), NextIndex: uint32(parseNumber("index", 32)), BaseVersion: parseNumber("base_version", 64),
	}
	if err != nil {
		server.Reject(exchange, problemInvalidRequest, "query parameters epoch, version, index and base_version must be unsigned integers")
		return
	}
	page := server.view.GetTable().ReadChanges(since)
	encoded, _ := page.MarshalMsg(exchange.output[:0]) // Fails only for types that are not used here.
	exchange.http.SetContentType(ContentTypePoolChanges)
	exchange.setBody(encoded)
}
