package httpapi

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"strconv"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/poolview"
)

func (server *Server) handleAudit(exchange *exchange) {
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
		InFlight: audit.InFlight, Complete: audit.Complete, Balanced: audit.Balanced,
	}
	for _, part := range audit.Shards {
		document.Shards = append(document.Shards, api.ShardAudit{
			Shard: cluster.FormatShard(part.Shard), Site: cluster.Sites[part.Shard.GetSiteIndex()].Name,
			Reachable: part.Reachable, Allocated: part.Allocated, Held: part.Held, Free: part.Free,
		})
	}
	return document
}

func (server *Server) handleAuditPage(exchange *exchange) {
	cursor, cursorErr := parseCursor(exchange.query.Get("cursor"))
	pageSize, pageSizeErr := exchange.parsePageSize(poolview.MaxAuditPageSize)
	if err := cmp.Or(cursorErr, pageSizeErr); err != nil {
		server.reject(exchange, problemInvalidRequest, err.Error())
		return
	}
	cluster, page := server.backend.GetCluster(), server.view.AuditPools(exchange.query.Get("prefix"), cursor, pageSize)
	if page.IsOverloaded {
		server.rejectExcessRead(exchange)
		return
	}
	document := api.AuditList{Complete: page.Complete, NextCursor: base64.RawURLEncoding.EncodeToString([]byte(page.NextCursor))}
	for index := range page.Audits {
		document.Audits = append(document.Audits, makeAuditDocument(cluster, &page.Audits[index]))
	}
	for _, shard := range page.UnreachableShards {
		document.UnreachableShards = append(document.UnreachableShards, cluster.FormatShard(shard))
	}
	exchange.writeDocument(document)
}

// parseCursor returns the name of a page's first pool, or "" for the first page.
func parseCursor(cursor string) (string, error) {
	name, err := base64.RawURLEncoding.DecodeString(cursor)
	if cursor != "" && (err != nil || validateName("cursor", string(name)) != nil) {
		return "", fmt.Errorf("cursor=%.*q is not the next_cursor of a page", maxExcerptLength, cursor)
	}
	return string(name), nil
}

// parsePageSize returns maxPageSize if the query has no limit.
func (exchange *exchange) parsePageSize(maxPageSize int) (int, error) {
	if !exchange.query.Has("limit") {
		return maxPageSize, nil
	}
	value := exchange.query.Get("limit")
	pageSize, err := strconv.Atoi(value)
	if err != nil || pageSize < 1 || pageSize > maxPageSize {
		return 0, fmt.Errorf("limit=%.*q must be an integer from 1 to %d", maxExcerptLength, value, maxPageSize)
	}
	return pageSize, nil
}
