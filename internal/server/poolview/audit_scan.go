package poolview

import (
	"cmp"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// minScanPageSize is large enough that a short range rarely needs a second round.
	minScanPageSize = 32
	sitePageSize    = 4000
)

// nameRange selects, for an audit, the first limit pools whose names have prefix and are not below cursor.
type nameRange struct {
	prefix, cursor string
	limit          int
}

// poolList is the result of one scan.
type poolList struct {
	pools []protocol.PoolCounters // Sorted by name.
	// nextCursor is the name of the first pool after the limit, or "".
	nextCursor string
	complete   bool
	// isOverloaded is set, alone, if the scan was refused.
	isOverloaded bool
}

// scanRange merges the sorted pages of several sources, and reads from each only as far as the limit requires. Each request has
// the first PageSize, which then doubles. isListed selects the sums that count toward the limit; the others are dropped.
func scanRange(sum *totals, requests []protocol.Request, limit int, isListed func(*protocol.PoolCounters) bool) poolList {
	var list poolList
	for len(requests) > 0 && list.nextCursor == "" {
		requests = sum.addPages(requests)
		// A sum is final once every source has passed its name.
		var frontier string
		for index, request := range requests {
			if name := request.Query.Cursor; index == 0 || name < frontier {
				frontier = name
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
	list.complete = sum.complete
	return list
}

// makeQuery returns the first query for sources that hold about one in sourceCount of the pools each, or more.
func (names nameRange) makeQuery(sourceCount int) protocol.Query {
	query := protocol.Query{Prefix: names.prefix, Cursor: names.cursor, PageSize: sitePageSize}
	if names.limit > 0 {
		query.PageSize = min(names.limit/sourceCount+minScanPageSize, sitePageSize)
	}
	return query
}

func (names nameRange) makeShardRequests(cluster *topology.Cluster, siteIndex int) []protocol.Request {
	return makeRequests(protocol.OperationReadPools, listSiteShards(cluster, siteIndex), names.makeQuery(cluster.Sites[siteIndex].GetBrokerCount()))
}

// makeSiteRange returns the range of the one page that query requests from a site.
func makeSiteRange(query *protocol.Query) nameRange {
	return nameRange{
		prefix: query.Prefix, cursor: query.Cursor, limit: min(cmp.Or(query.PageSize, sitePageSize), sitePageSize),
	}
}
