package httpapi

import (
	"bytes"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/poolview"
)

func (server *Server) handlePlacement(exchange *Exchange) {
	body := exchange.parseBody()
	query := &protocol.Query{SaleCallID: body.takeID(exchange.getIdempotencyKey())}
	query.SiteWeights = body.takeSiteWeights(server.backend.GetCluster(), true)
	request := protocol.Request{Operation: protocol.OperationPlacePool, Pool: exchange.parameter, Query: query}
	server.executePoolChange(exchange, request, "pool placement", "id", query.SaleCallID, "site_weights", query.SiteWeights)
}

// appendDistribution appends a status with available_by_site, which omits the sites whose figures are old or partial.
func appendDistribution(output []byte, pool *poolview.Distribution) []byte {
	output = appendPoolStatus(output, &pool.PoolStatus)
	output = append(output[:len(output)-1], `,"available_by_site":{`...)
	for _, share := range pool.Sites {
		if share.Complete {
			output = append(appendInteger(appendString(output, share.Name), ":", share.Free), ',')
		}
	}
	return append(bytes.TrimSuffix(output, []byte(",")), "}}"...)
}
