package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
)

// Audit is a pool's conservation equation, read from every shard. It is exact once the pool is idle.
type Audit struct {
	Name      string `json:"name"`
	Limit     int64  `json:"limit"`
	Allocated int64  `json:"allocated"`
	Held      int64  `json:"held"`
	Free      int64  `json:"free"`
	InFlight  int64  `json:"in_flight"`
	// Complete is set if every shard answered.
	Complete bool `json:"complete"`
	// Balanced is set if the audit is complete and Free + InFlight + Allocated = Limit.
	Balanced bool `json:"balanced"`
	// Shards is set only by AuditPool.
	Shards []ShardAudit `json:"shards,omitempty"`
}

// ShardAudit is one shard's part of an Audit. Its Allocated may be negative, because a shard can free
// units that another shard granted.
type ShardAudit struct {
	Shard     string `json:"shard"`
	Site      string `json:"site"`
	Reachable bool   `json:"reachable"`
	Allocated int64  `json:"allocated"`
	Held      int64  `json:"held"`
	Free      int64  `json:"free"`
}

// AuditList holds audits, sorted by name.
type AuditList struct {
	Audits []Audit `json:"audits"`
	// Complete is false if a shard did not respond, so that audits are incomplete or pools may be missing.
	Complete          bool     `json:"complete"`
	UnreachableShards []string `json:"unreachable_shards,omitempty"`
	// NextCursor continues a page of the HTTP API. AuditPools follows it to the end.
	NextCursor string `json:"next_cursor,omitempty"`
}

// AuditPool reads a pool from every shard.
func (client *Client) AuditPool(ctx context.Context, name string) (Audit, error) {
	var audit Audit
	_, err := client.executeCall(ctx, makePoolCall(http.MethodGet, name, "/audit", nil, &audit))
	return audit, err
}

// AuditPools audits every pool whose name begins with prefix, which may be "". A thousand pools cost as many
// messages as one AuditPool. A pool that was created in the last second can be missing.
func (client *Client) AuditPools(ctx context.Context, prefix string) (AuditList, error) {
	list, query := AuditList{Audits: []Audit{}, Complete: true}, url.Values{"prefix": {prefix}}
	for {
		var page AuditList
		// The node may wait for an unreachable site twice: for the names, and for the counters.
		pageCall := call{method: http.MethodGet, path: "/v1/audits?" + query.Encode(), output: &page, minTimeout: 2 * clusterWideTimeout}
		if _, err := client.executeCall(ctx, pageCall); err != nil {
			return AuditList{}, err
		}
		list.Audits, list.Complete = append(list.Audits, page.Audits...), list.Complete && page.Complete
		for _, shard := range page.UnreachableShards {
			if !slices.Contains(list.UnreachableShards, shard) {
				list.UnreachableShards = append(list.UnreachableShards, shard)
			}
		}
		if page.NextCursor == "" {
			return list, nil
		}
		query.Set("cursor", page.NextCursor)
	}
}
