package poolview

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// MaxAuditPageSize bounds the pools of an AuditPage. A page costs one read of every shard, whatever its size.
const MaxAuditPageSize = 1000

// auditRepeatCount is how often an audit with a negative term is repeated before the term counts as real.
const auditRepeatCount = 2

// minActiveAttemptRate is below the PoolCounters.AttemptRate that one attempt leaves for RecentCreditInterval.
const minActiveAttemptRate = 0.0001

// Audit is the conservation equation of one pool, read from every shard without a cache.
type Audit struct {
	// Totals sums the shards that responded. If one did not, Totals.Limit is the last known limit.
	Totals   protocol.PoolCounters
	InFlight int64
	// Complete is set if every shard responded, unless the pool changed too fast for a consistent reading, or
	// the units of a completed release may still count as allocated.
	Complete bool
	// Balanced is set if the audit is complete, free + in flight + allocated + quarantined = limit with no negative
	// term, each shard's counters are valid, and no shard has received more than its peer sent.
	Balanced bool
	// Shards is set only by AuditPool.
	Shards []ShardAudit
	// hasUnlistedShards is set if this node's configuration lacks a shard that may serve.
	hasUnlistedShards bool
}

// HasUnreachableShard requires an audit from AuditPool.
func (audit *Audit) HasUnreachableShard() bool {
	return audit.hasUnlistedShards || slices.ContainsFunc(audit.Shards, func(part ShardAudit) bool { return !part.Reachable })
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
	// IsOverloaded is set, alone, if too many audits were in progress.
	IsOverloaded bool
}

// AuditPool reads a pool, deleted or not, from every shard. The code is CodeOK, CodePoolNotFound, CodeOverloaded,
// or CodeHomeUnreachable if the origin is unreachable and no other shard has a record of the pool.
func (view *View) AuditPool(pool string) (Audit, protocol.Code) {
	if !view.auditLimit.admitRead(1) {
		return Audit{}, protocol.CodeOverloaded
	}
	defer view.auditLimit.finishRead(1)
	sums, isOverloaded := view.sumPools([]string{pool})
	if isOverloaded {
		return Audit{}, protocol.CodeOverloaded
	}
	cluster, sum := sums[0].cluster, &sums[0]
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

// AuditPools audits up to pageSize undeleted pools whose names have prefix and are not below cursor.
func (view *View) AuditPools(prefix, cursor string, pageSize int) AuditPage {
	if !view.auditLimit.admitRead(MaxAuditPageSize) { // Even a short page can read many names of deleted pools.
		return AuditPage{IsOverloaded: true}
	}
	defer view.auditLimit.finishRead(MaxAuditPageSize)
	list := view.readNames(nameRange{prefix: prefix, cursor: cursor, limit: pageSize})
	var pools []string
	for _, listed := range list.pools {
		pools = append(pools, listed.Pool)
	}
	sums, isOverloaded := view.sumPools(pools)
	if list.isOverloaded || isOverloaded {
		return AuditPage{IsOverloaded: true}
	}
	page := AuditPage{Complete: list.complete, NextCursor: list.nextCursor}
	for index, sum := range sums {
		sum.Totals.Pool = pools[index] // Every shard with a record may have failed since the list was read.
		if !sum.Totals.Deleted {
			page.Audits = append(page.Audits, makeAudit(&sum))
			page.UnreachableShards = append(page.UnreachableShards, sum.UnreachableShards...)
		}
	}
	slices.Sort(page.UnreachableShards)
	page.UnreachableShards = slices.Compact(page.UnreachableShards)
	page.Complete = page.Complete && !slices.ContainsFunc(page.Audits, func(audit Audit) bool { return !audit.Complete })
	return page
}

// poolSum is one pool's sum over all sites.
type poolSum struct {
	protocol.AuditSum
	// cluster has the shards that were read. Unless isMapCurrent is set, others may serve too.
	cluster      *topology.Cluster
	isMapCurrent bool
	// hasChanged is set if a repeat of the audit had other figures.
	hasChanged bool
}

// sumPools repeats the audits that have a negative term. Shards are read at different instants, so a transfer or a
// handoff between two reads causes such a term too.
func (view *View) sumPools(pools []string) (sums []poolSum, isOverloaded bool) {
	sums = make([]poolSum, len(pools))
	for round := range 1 + auditRepeatCount {
		var indexes []int
		for index := range sums {
			if round == 0 || len(sums[index].UnreachableShards) == 0 && sums[index].hasNegativeTerm() {
				indexes = append(indexes, index)
			}
		}
		parts, isOverloaded := view.sumSites(selectPools(pools, indexes))
		if isOverloaded {
			return nil, true
		}
		for position, part := range parts {
			sum := &sums[indexes[position]]
			part.hasChanged = sum.hasChanged || round > 0 && !part.hasEqualUnits(sum)
			*sum = part
		}
	}
	return sums, false
}

func (sum *poolSum) hasNegativeTerm() bool {
	return sum.Totals.Allocated < 0 || slices.ContainsFunc(sum.Links, isOvercredited)
}

func (sum *poolSum) hasEqualUnits(other *poolSum) bool {
	return sum.Totals.Free == other.Totals.Free && sum.Totals.Allocated == other.Totals.Allocated && sum.Totals.Limit == other.Totals.Limit &&
		len(sum.Links) == len(other.Links) &&
		!slices.ContainsFunc(sum.Links, func(link protocol.LinkBalance) bool { return !slices.Contains(other.Links, link) })
}

// mayBeInconsistent reports whether writes between the reads can explain every negative term. Equal sums do not exclude that,
// since a small pool has few states. An overcredited link needs a credit in each round, and a negative Allocated a grant.
func (sum *poolSum) mayBeInconsistent() bool {
	return sum.hasChanged || sum.Totals.HasRecentCredit ||
		sum.Totals.AttemptRate >= minActiveAttemptRate && !slices.ContainsFunc(sum.Links, isOvercredited)
}

func makeAudit(sum *poolSum) Audit {
	audit := Audit{Totals: sum.Totals, Complete: sum.isMapCurrent && len(sum.UnreachableShards) == 0, hasUnlistedShards: !sum.isMapCurrent}
	for _, link := range sum.Links {
		audit.InFlight += link.Units
	}
	totals := &audit.Totals
	totals.Limit = getLimit(totals, audit.Complete)
	totals.Quarantined = getQuarantined(totals, audit.Complete)
	// Before a settlement, only quarantined units tell a reader that the other figures are provisional.
	isUnsettled := totals.Quarantined < 0 || totals.Quarantined == 0 && totals.HasFrozenShard
	audit.Complete = audit.Complete && !totals.HasDetachedHandoff && !isUnsettled
	totals.Held = min(totals.Held, max(totals.Allocated, 0)) // A hold's home counts it until it learns that another shard has freed its units.
	// These conditions hold at whichever instant each shard is read.
	isConserved := !sum.HasInvalidShard && totals.Free+audit.InFlight+totals.Allocated+totals.Quarantined == totals.Limit
	audit.Balanced = audit.Complete && isConserved && !sum.hasNegativeTerm()
	if isConserved && sum.hasNegativeTerm() && sum.mayBeInconsistent() {
		audit.Complete = false
	}
	return audit
}

// isShardValid is the audit's check of one shard's counters. A shard that accepts handoffs can have a negative
// Allocated. spec/handoff.md bounds only its count, and only outside the origin.
func isShardValid(counters *protocol.PoolCounters, isOrigin bool) bool {
	isCountValid := isOrigin || counters.HasOverdraft || counters.Allocated-counters.Limit-counters.Decreased+counters.ReportedCount >= 0
	return counters.Free >= 0 && isCountValid
}

// isOvercredited requires that both ends of the link have been summed.
func isOvercredited(link protocol.LinkBalance) bool { return link.Units < 0 }
