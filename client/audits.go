package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
)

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
