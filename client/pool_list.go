package client

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// poolPageSize keeps a page to one inter-site round trip, and so within clusterWideTimeout.
const poolPageSize = 3900

// PoolList lists pools by name.
type PoolList struct {
	Pools []Pool `json:"pools"`
	// Complete is false if some shards did not respond, so that pools may be missing.
	Complete bool `json:"complete"`
	// NextCursor is the PoolFilter.Cursor of the next page, or "" on the last.
	NextCursor string `json:"next_cursor,omitempty"`
}

// PoolFilter selects the pools that meet all its conditions. Its zero value selects every pool.
type PoolFilter struct {
	Prefix string
	// Names holds up to 1,000 names and 15 KB. A pool that does not exist is omitted.
	Names []string
	// Deleted selects the deleted pools instead, whose names cannot be reused. It excludes Names.
	Deleted bool
	// Limit is the size of a page, up to 10,000, or 0 for all the pages.
	Limit  int
	Cursor string
}

// ListPools reads the status of every pool.
func (client *Client) ListPools(ctx context.Context) (PoolList, error) {
	return client.FindPools(ctx, PoolFilter{})
}

// FindPools reads the status of the selected pools. With Names it is cheap enough to poll.
func (client *Client) FindPools(ctx context.Context, filter PoolFilter) (PoolList, error) {
	query := url.Values{"prefix": {filter.Prefix}, "name": filter.Names, "limit": {strconv.Itoa(cmp.Or(filter.Limit, poolPageSize))}}
	if filter.Deleted {
		query.Set("deleted", "true")
	}
	list := PoolList{Pools: []Pool{}, Complete: true, NextCursor: filter.Cursor}
	for {
		var page PoolList
		if list.NextCursor != "" {
			query.Set("cursor", list.NextCursor)
		}
		if _, err := client.executeCall(ctx, call{method: http.MethodGet, path: "/v1/pools?" + query.Encode(), output: &page, minTimeout: clusterWideTimeout}); err != nil {
			return PoolList{}, err
		}
		list = PoolList{append(list.Pools, page.Pools...), list.Complete && page.Complete, page.NextCursor}
		if filter.Limit != 0 || list.NextCursor == "" {
			return list, nil
		}
	}
}
