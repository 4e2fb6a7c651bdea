package httpapi

import (
	"crypto/rand"
	"net/http"
	"regexp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	idsPath    = "/v1/ids"
	maxIDCount = 1000
)

// shardIDPattern matches an id in a path whose only unencoded slash follows its site. Python's quote
// leaves that slash as it is, and some proxies decode it. No route's suffix has a colon, so it is unambiguous.
var shardIDPattern = regexp.MustCompile(`^(@|%40)[a-z0-9-]+/([0-9.]+|[0-9]*(~|%7[Ee])[^/]*)(:|%3[Aa])[^/]*$`)

func (server *Server) handleIDs(exchange *Exchange) {
	if !server.hasSiteServed.Load() {
		if err := server.checkSiteServes(server.backend.GetNodeID().GetSiteIndex()); err != nil {
			server.rejectUnavailable(exchange, err)
			return
		}
		server.hasSiteServed.Store(true)
	}
	server.WriteIDs(exchange, func(pool string, ids []string) {
		for index, shard := range server.backend.SelectShards(pool, len(ids)) {
			ids[index] = server.backend.GetCluster().FormatIDPrefix(shard) + exchange.scope.IDPrefix + rand.Text()
		}
	})
}

// WriteIDs responds to POST /v1/ids. pool is "" if the request names none.
func (front *Frontend) WriteIDs(exchange *Exchange, fillIDs func(pool string, ids []string)) {
	body, pool, count := exchange.parseBody(), "", int64(1)
	if body.hasField(fieldPool) {
		pool = body.takeName(fieldPool)
	}
	if body.hasField(fieldIDCount) {
		count = body.takeInteger(fieldIDCount, 1, maxIDCount)
	}
	if err := body.finish(); err != nil {
		front.Reject(exchange, problemInvalidRequest, err.Error())
		return
	}
	ids := make([]string, count)
	fillIDs(pool, ids)
	output := exchange.output[:0]
	output = append(output, `{"ids":[`...)
	for _, id := range ids {
		output = append(appendString(output, id), ',')
	}
	exchange.writeOutput(http.StatusOK, append(output[:len(output)-1], "]}"...))
}

// findIDError returns the reason why the backend found no home shard for the request's id, or nil.
func (server *Server) findIDError(request *protocol.Request, response *protocol.Response) (err error) {
	if response.Code == protocol.CodeInvalidRequest {
		_, err = server.backend.GetCluster().GetHomeShard(request.ID)
	}
	return err
}
