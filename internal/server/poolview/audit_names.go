package poolview

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// selectPagePools returns up to pageSize undeleted pools whose names have prefix and are not below cursor. It sets
// the page's NextCursor, and Complete if no pool can be missing.
func (view *View) selectPagePools(page *AuditPage, prefix, cursor string, pageSize int) (pools []string, isOverloaded bool) {
	page.Complete = true
	for firstName := max(prefix, cursor); ; {
		names, isOverloaded := view.readNames(firstName)
		if isOverloaded {
			return nil, true
		}
		page.Complete = page.Complete && !names.Incomplete
		for _, listed := range names.Pools {
			switch {
			case !strings.HasPrefix(listed.Pool, prefix):
				return pools, false
			case len(pools) == pageSize:
				page.NextCursor = listed.Pool
				return pools, false
			case !listed.Deleted:
				pools = append(pools, listed.Pool)
			}
		}
		if firstName = names.NextCursor; firstName == "" || !strings.HasPrefix(firstName, prefix) {
			return pools, false
		}
		if len(pools) == pageSize {
			page.NextCursor = firstName
			return pools, false
		}
	}
}

// readNames returns a page of the pools from firstName on, at most maxStaleness old. It starts no scan of all pools,
// which each page of a long audit would repeat.
func (view *View) readNames(firstName string) (names *protocol.Report, isOverloaded bool) {
	if list := view.list.findCompleteList(); list != nil {
		return &protocol.Report{Pools: list.listFrom(firstName)}, false
	}
	responses := make([]protocol.Response, len(view.selectors))
	var group sync.WaitGroup
	for siteIndex := range responses {
		group.Go(func() { responses[siteIndex] = view.auditSite(siteIndex, protocol.Query{Cursor: firstName}) })
	}
	group.Wait()
	return mergeNamePages(firstName, responses), slices.ContainsFunc(responses, func(response protocol.Response) bool { return response.Code == protocol.CodeOverloaded })
}

// mergeNamePages returns the names that every response covers, up to MaxAuditPageSize. Of their counters it keeps only Deleted.
func mergeNamePages(firstName string, responses []protocol.Response) *protocol.Report {
	merged, isDeleted := &protocol.Report{}, map[string]bool{}
	for _, response := range responses {
		if response.Code != protocol.CodeOK {
			merged.Incomplete = true
			continue
		}
		merged.Incomplete = merged.Incomplete || response.Report.Incomplete
		if cursor := response.Report.NextCursor; cursor != "" && (merged.NextCursor == "" || cursor < merged.NextCursor) {
			merged.NextCursor = cursor
		}
		for _, counters := range response.Report.Pools {
			isDeleted[counters.Pool] = isDeleted[counters.Pool] || counters.Deleted
		}
	}
	for _, pool := range slices.Sorted(maps.Keys(isDeleted)) {
		switch {
		case merged.NextCursor != "" && pool >= merged.NextCursor:
			return merged
		case len(merged.Pools) == MaxAuditPageSize:
			merged.NextCursor = pool
			return merged
		case pool >= firstName:
			merged.Pools = append(merged.Pools, protocol.PoolCounters{Pool: pool, Deleted: isDeleted[pool]})
		}
	}
	return merged
}
