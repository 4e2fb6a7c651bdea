package httpapi

import (
	"cmp"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/poolview"
)

func (server *Server) handleAudit(exchange *Exchange) {
	audit, code := server.view.AuditPool(exchange.parameter)
	if audit.Totals.Deleted {
		code = protocol.CodePoolNotFound
	}
	if code != protocol.CodeOK {
		server.refusePoolRead(exchange, code)
		return
	}
	exchange.writeDocument(makeAuditDocument(server.backend.GetCluster(), &audit))
}

func makeAuditDocument(cluster *topology.Cluster, audit *poolview.Audit) api.Audit {
	totals := audit.Totals
	document := api.Audit{
		Name: totals.Pool, Limit: totals.Limit, Allocated: totals.Allocated, Held: totals.Held, Free: totals.Free,
		InFlight: audit.InFlight, Quarantined: totals.Quarantined, Complete: audit.Complete, Balanced: audit.Balanced,
	}
	for _, part := range audit.Shards {
		document.Shards = append(document.Shards, api.ShardAudit{
			Shard: cluster.FormatShard(part.Shard), Site: cluster.Sites[part.Shard.GetSiteIndex()].Name,
			Reachable: part.Reachable, Allocated: part.Allocated, Held: part.Held, Free: part.Free,
		})
	}
	return document
}

func (server *Server) handleAuditPage(exchange *Exchange) {
	cursor, cursorErr := parseCursor(exchange.query.Get("cursor"))
	pageSize, pageSizeErr := exchange.parsePageSize(poolview.MaxAuditPageSize)
	if err := cmp.Or(cursorErr, pageSizeErr); err != nil {
		server.Reject(exchange, problemInvalidRequest, err.Error())
		return
	}
	page, cluster := server.view.AuditPools(exchange.query.Get("prefix"), cursor, pageSize), server.backend.GetCluster()
	if page.IsOverloaded {
		server.rejectExcessRead(exchange)
		return
	}
	document := api.AuditList{Complete: page.Complete, NextCursor: formatCursor(page.NextCursor)}
	for index := range page.Audits {
		document.Audits = append(document.Audits, makeAuditDocument(cluster, &page.Audits[index]))
	}
	for _, shard := range page.UnreachableShards {
		document.UnreachableShards = append(document.UnreachableShards, cluster.FormatShard(shard))
	}
	exchange.writeDocument(document)
}
