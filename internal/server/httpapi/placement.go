package httpapi

import (
	"bytes"
	"slices"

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

// appendDistribution appends a status with available_by_site, which omits the sites whose figures are old or partial, and
// with the positive site_weights of a placed pool.
func appendDistribution(output []byte, pool *poolview.Distribution) []byte {
	output = appendPoolStatus(output, &pool.PoolStatus)
	output = appendSiteValues(append(output[:len(output)-1], `,"available_by_site":`...), pool.Sites,
		func(share poolview.SiteShare) (int64, bool) { return share.Free, share.Complete })
	if slices.ContainsFunc(pool.Sites, func(share poolview.SiteShare) bool { return share.Weight > 0 }) {
		output = appendSiteValues(append(output, `,"site_weights":`...), pool.Sites,
			func(share poolview.SiteShare) (int64, bool) { return share.Weight, share.Weight > 0 })
	}
	return append(output, '}')
}

func appendSiteValues(output []byte, shares []poolview.SiteShare, findValue func(poolview.SiteShare) (value int64, found bool)) []byte {
	output = append(output, '{')
	for _, share := range shares {
		if value, found := findValue(share); found {
			output = append(appendInteger(appendString(output, share.Name), ":", value), ',')
		}
	}
	return append(bytes.TrimSuffix(output, []byte(",")), '}')
}
