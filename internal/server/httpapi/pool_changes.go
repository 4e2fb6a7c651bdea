package httpapi

import (
	"cmp"
	"strconv"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	// PoolChangesPath serves a node's table to proxies. It is no part of the API. The number is that of the encoding.
	PoolChangesPath = "/proxy/1/pool-changes"
	// ContentTypePoolChanges is the type of an encoded protocol.ChangePage.
	ContentTypePoolChanges = "application/octet-stream"
)

func (server *Server) handlePoolChanges(exchange *Exchange) {
	query := exchange.http.QueryArgs()
	epoch, epochErr := strconv.ParseUint(cmp.Or(string(query.Peek("epoch")), "0"), 10, 64)
	version, versionErr := strconv.ParseUint(cmp.Or(string(query.Peek("version")), "0"), 10, 64)
	if cmp.Or(epochErr, versionErr) != nil {
		server.Reject(exchange, problemInvalidRequest, "query parameters epoch and version must be unsigned integers")
		return
	}
	page := server.view.GetTable().ReadChanges(protocol.ChangePosition{Epoch: epoch, Version: version})
	encoded, _ := page.MarshalMsg(exchange.output[:0]) // Fails only for types that are not used here.
	exchange.http.SetContentType(ContentTypePoolChanges)
	exchange.http.Response.Header.Set("Cache-Control", "no-store") // A cached page would renew the age of stale rows.
	exchange.setBody(encoded)
}
