package poolview

import (
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// minScanPageSize is large enough that a short range rarely needs a second round.
const minScanPageSize = 32

// scanRange merges the sorted pages of several sources, and reads from each only as far as the limit requires. Each request has
// the first PageSize, which then doubles. isListed selects the sums that count toward the limit; the others are dropped.
func scanRange(sum *totals, backend *MapTracker, timeout time.Duration, requests []protocol.Request, limit int, isListed func(*protocol.PoolCounters) bool) poolList {
	var list poolList
	for len(requests) > 0 && list.nextCursor == "" {
		requests = sum.addPages(backend, timeout, requests)
		// A sum is final once every source has passed its name.
		var frontier string
		for index, request := range requests {
			if request.Query.PageSize = min(2*request.Query.PageSize, sitePageSize); index == 0 || request.Query.Cursor < frontier {
				frontier = request.Query.Cursor
			}
		}
		start := len(list.pools)
		for name, counters := range sum.pools {
			if len(requests) > 0 && name >= frontier {
				continue
			}
			if delete(sum.pools, name); isListed(&counters) {
				list.pools = append(list.pools, counters)
			}
		}
		slices.SortFunc(list.pools[start:], func(left, right protocol.PoolCounters) int { return strings.Compare(left.Pool, right.Pool) })
		if limit > 0 && len(list.pools) > limit {
			list.pools, list.nextCursor = list.pools[:limit], list.pools[limit].Pool
		}
	}
	list.readAt, list.complete = sum.readAt, sum.complete
	return list
}

// makeQuery returns the first query for sources that hold about one in sourceCount of the pools each, or more.
func (names nameRange) makeQuery(sourceCount int) protocol.Query {
	query := protocol.Query{Prefix: names.prefix, Cursor: names.cursor, PageSize: sitePageSize, SelectsBusiest: names.selectsBusiest}
	if names.limit > 0 {
		query.PageSize = min(names.limit/sourceCount+minScanPageSize, sitePageSize)
	}
	return query
}
