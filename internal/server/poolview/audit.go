package poolview

import (
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// MaxAuditPageSize bounds the pools of an AuditPage. A page costs one read of every shard, whatever its size.
const MaxAuditPageSize = 1000

// Audit is the conservation equation of one pool, read from every shard without a cache.
type Audit struct {
	// Totals sums the shards that responded. Unless Complete is set, Totals.Limit is the last known limit.
	Totals   protocol.PoolCounters
	InFlight int64
	Complete bool
	// Balanced is set if the audit is complete, free + in flight + allocated = limit with no negative
	// term, each shard's counters are valid, and no shard has received more than its peer sent.
	Balanced bool
	// Shards is set only by AuditPool.
	Shards []ShardAudit
}

// ShardAudit is one shard's part of an Audit.
type ShardAudit struct {
	protocol.ShardUnits
	Reachable bool
}

// AuditPage holds the audits of consecutive pools, sorted by name.
type AuditPage struct {
	Audits []Audit
	// Complete is set if every audit is complete, and no pool can be missing.
	Complete          bool
	UnreachableShards []topology.ShardID
	// NextCursor is "" on the last page.
	NextCursor string
}

// AuditPool reads a pool, deleted or not, from every shard. The code is CodeOK, CodePoolNotFound,
// or CodeHomeUnreachable if the origin is unreachable and no other shard has a record of the pool.
func (view *View) AuditPool(pool string) (Audit, protocol.Code) {
	cluster, sum := view.backend.GetCluster(), &view.sumSites([]string{pool})[0]
	switch {
	case !sum.HasOrigin && !slices.Contains(sum.UnreachableShards, cluster.GetOrigin(pool)):
		return Audit{}, protocol.CodePoolNotFound
	case sum.Totals.Pool == "":
		return Audit{}, protocol.CodeHomeUnreachable
	}
	audit, unitsByShard := makeAudit(sum), map[topology.ShardID]protocol.ShardUnits{}
	for _, units := range sum.Shards {
		unitsByShard[units.Shard] = units
	}
	for _, shard := range cluster.ListShards() {
		units := unitsByShard[shard]
		units.Shard = shard
		audit.Shards = append(audit.Shards, ShardAudit{units, !slices.Contains(sum.UnreachableShards, shard)})
	}
	return audit, protocol.CodeOK
}

// AuditPools audits up to pageSize undeleted pools whose names have prefix and are not below cursor. The names are
// those of ListPools, so a pool that another node created within maxStaleness can be missing.
func (view *View) AuditPools(prefix, cursor string, pageSize int) AuditPage {
	list := view.list.getListForPage(cursor == "")
	page := AuditPage{Complete: list.complete}
	var pools []string
	for _, listed := range list.listFrom(max(prefix, cursor)) {
		if !strings.HasPrefix(listed.Pool, prefix) {
			break
		}
		if len(pools) == pageSize {
			page.NextCursor = listed.Pool
			break
		}
		if !listed.Deleted {
			pools = append(pools, listed.Pool)
		}
	}
	for index, sum := range view.sumSites(pools) {
		sum.Totals.Pool = pools[index] // Every shard with a record may have failed since the list was read.
		if !sum.Totals.Deleted {
			page.Audits = append(page.Audits, makeAudit(&sum))
			page.UnreachableShards = append(page.UnreachableShards, sum.UnreachableShards...)
		}
	}
	slices.Sort(page.UnreachableShards)
	page.UnreachableShards = slices.Compact(page.UnreachableShards)
	page.Complete = page.Complete && len(page.UnreachableShards) == 0
	return page
}

func makeAudit(sum *protocol.AuditSum) Audit {
	audit := Audit{Totals: sum.Totals, Complete: len(sum.UnreachableShards) == 0}
	for _, link := range sum.Links {
		audit.InFlight += link.Units
	}
	totals := &audit.Totals
	totals.Limit = getLimit(totals, audit.Complete)
	audit.Balanced = audit.Complete && !sum.HasInvalidShard && !slices.ContainsFunc(sum.Links, isOvercredited) &&
		totals.Allocated >= 0 && totals.Free+audit.InFlight+totals.Allocated == totals.Limit
	return audit
}

// isShardValid is the audit's check of one shard's counters. A shard that accepts handoffs can have a negative
// Allocated. spec/handoff.md bounds only its count, and only outside the origin.
func isShardValid(counters *protocol.PoolCounters, isOrigin bool) bool {
	isCountValid := isOrigin || counters.Allocated-counters.Limit-counters.Burned+counters.ReportedCount >= 0
	return counters.Free >= 0 && isCountValid
}

// isOvercredited requires that both ends of the link have been summed.
func isOvercredited(link protocol.LinkBalance) bool { return link.Units < 0 }
