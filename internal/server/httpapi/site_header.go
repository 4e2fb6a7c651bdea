package httpapi

import "github.com/escrowd/escrowd/internal/base/linestream"

// addSiteHeader makes a route report the node's site, as a proxy reports its own.
func addSiteHeader(handle func(*Server, *Exchange)) func(*Server, *Exchange) {
	return func(server *Server, exchange *Exchange) {
		exchange.http.Response.Header.Set(linestream.SiteHeader, server.backend.GetCluster().Sites[server.backend.GetNodeID().GetSiteIndex()].Name)
		handle(server, exchange)
	}
}
