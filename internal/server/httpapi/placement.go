package httpapi

import (
	"bytes"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/poolview"
)

func (server *Server) handlePlacement(exchange *Exchange) {
	body := exchange.parseBody()
	query := &protocol.Query{SaleCallID: body.takeID(exchange.getIdempotencyKey())}
	query.SiteWeights = body.takeSiteWeights(server.backend.GetCluster(), true)
	request := protocol.Request{Operation: protocol.OperationPlacePool, Pool: exchange.parameter, Query: query}
	server.executePoolChange(exchange, request, "pool placement", "id", query.SaleCallID, "site_weights", query.SiteWeights)
}

// appendAvailableBySite omits the sites whose figures are old or partial.
func appendAvailableBySite(output []byte, shares []poolview.SiteShare, sites []topology.Site) []byte {
	output = append(output, `,"available_by_site":{`...)
	for siteIndex, share := range shares {
		if share.Complete {
			output = append(appendInteger(appendString(output, sites[siteIndex].Name), ":", share.Free), ',')
		}
	}
	return append(bytes.TrimSuffix(output, []byte(",")), '}')
}
