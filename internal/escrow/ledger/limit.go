package ledger

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The steps of "The limit" in spec/adjustments.md.

// GetKnownLimit returns the whole pool's limit as the origin last announced it. At the origin, it
// exceeds the true limit by the decreases that are not yet reported.
func (pool *Pool) GetKnownLimit() int64 { return pool.row.CreatedLimit + pool.row.LimitChange }

// AdjustAtOrigin increases or decreases the limit, and starts a new version of the limit.
func (pool *Pool) AdjustAtOrigin(delta int64) {
	pool.AdjustLimit(delta)
	pool.addLimitVersion(delta)
}

func (pool *Pool) addLimitVersion(delta int64) {
	if pool.ledger.GetPhase() == protocol.PhaseFrozen {
		return // The last version may include delta. RebuildOrigin starts the next.
	}
	var includedDecreases []protocol.DecreaseTotal
	for _, link := range pool.links {
		if link.row.DecreasesReceived != 0 {
			includedDecreases = append(includedDecreases, protocol.DecreaseTotal{Shard: link.Peer, Units: link.row.DecreasesReceived})
		}
	}
	pool.setLimitVersion(pool.row.LimitVersion+1, pool.row.LimitChange+delta, includedDecreases)
}

func (pool *Pool) setLimitVersion(version uint64, change int64, includedDecreases []protocol.DecreaseTotal) {
	row := pool.editRow()
	row.LimitVersion, row.LimitChange, row.IncludedDecreases = version, change, includedDecreases
	for _, link := range pool.GetLinks() {
		link.editRow().IsPeerLimitStale = true
	}
}

// DecreaseLimit destroys free units outside the origin, which must be the link's peer.
func (link *Link) DecreaseLimit(units int64) {
	link.pool.addFree(-units)
	link.editRow().DecreasesSent += uint64(units)
}

// GetLimitReport returns what the peer needs to know about the limit.
func (link *Link) GetLimitReport() protocol.LimitReport {
	return protocol.LimitReport{
		Version: link.pool.row.LimitVersion, Change: link.pool.row.LimitChange, IncludedDecreases: link.pool.row.IncludedDecreases,
		DecreasesSent: link.row.DecreasesSent, DecreasesReceived: link.row.DecreasesReceived, CountedDecreases: link.row.CountedDecreases,
	}
}

// MergeLimitReport applies the peer's report. Reports may be repeated and reordered. An error means that
// this shard has lost committed decreases.
func (link *Link) MergeLimitReport(report *protocol.LimitReport) error {
	pool := link.pool
	if int64(report.DecreasesReceived-link.row.DecreasesSent) > 0 {
		return fmt.Errorf("pool=%q: the origin has decreasesReceived=%d, but this shard has only decreasesSent=%d",
			pool.Name, report.DecreasesReceived, link.row.DecreasesSent)
	}
	if int64(report.DecreasesReceived-link.row.DecreasesConfirmed) > 0 {
		link.editRow().DecreasesConfirmed = report.DecreasesReceived
	}
	if report.Version > pool.row.LimitVersion {
		pool.setLimitVersion(report.Version, report.Change, slices.Clone(report.IncludedDecreases))
	}
	if isStale := report.Version < pool.row.LimitVersion; isStale != link.row.IsPeerLimitStale {
		link.editRow().IsPeerLimitStale = isStale
	}
	if units := int64(report.DecreasesSent - link.row.DecreasesReceived); units > 0 {
		row := link.editRow()
		previousDecreased := row.getDecreased()
		row.DecreasesReceived, row.CountedDecreases = report.DecreasesSent, -report.CountedDecreases
		pool.editRow().Limit += row.getDecreased() - previousDecreased
		pool.addLimitVersion(-units)
	}
	return nil
}

// IsLimitSettled reports whether the peer is known to have everything in GetLimitReport.
func (link *Link) IsLimitSettled() bool {
	return !link.row.IsPeerLimitStale && link.row.getUnconfirmedDecreases() == 0
}

// getDecreased returns the link's part of protocol.PoolCounters.Decreased.
func (row *LinkRow) getDecreased() int64 {
	return int64(row.DecreasesSent-row.DecreasesReceived) - row.CountedDecreases
}

func (row *LinkRow) getUnconfirmedDecreases() int64 {
	return int64(row.DecreasesSent - row.DecreasesConfirmed)
}

// getBalance returns the link's part of the shard's free units.
func (row *LinkRow) getBalance() int64 { return int64(row.Received-row.Sent) - row.getDecreased() }

// DescribeLimit returns what this shard, which is shard, knows of the whole pool's limit.
func (pool *Pool) DescribeLimit(shard topology.ShardID) protocol.KnownLimit {
	known := protocol.KnownLimit{Version: pool.row.LimitVersion, Limit: pool.GetKnownLimit(), IncludedDecreases: pool.row.IncludedDecreases}
	for _, link := range pool.links {
		if units := link.row.getUnconfirmedDecreases(); units != 0 {
			total := protocol.DecreaseTotal{Shard: shard, Units: link.row.DecreasesSent}
			known.UnconfirmedDecreases = append(known.UnconfirmedDecreases, protocol.UnconfirmedDecreases{Total: total, Units: units})
		}
	}
	return known
}

// addLimitCounters completes counters, whose Limit is the row's.
func (pool *Pool) addLimitCounters(counters *protocol.PoolCounters) {
	for _, link := range pool.links {
		counters.Decreased += link.row.getDecreased()
	}
	counters.Limit -= counters.Decreased
}

// needsUpgrade reports whether the row has adjustments from format 1 that may be unannounced.
func (row *PoolRow) needsUpgrade() bool {
	return row.LimitVersion == 0 && row.Limit != 0 && row.Limit != row.CreatedLimit
}

// UpgradeAdjustments makes the links of shard announce the adjustments that it applied under format 1,
// which told no other shard. It is idempotent.
func (pool *Pool) UpgradeAdjustments(shard, origin topology.ShardID) {
	switch row := &pool.row; {
	case shard == origin && row.LimitVersion == 0 && row.Limit != row.CreatedLimit:
		pool.addLimitVersion(row.Limit - row.CreatedLimit)
	case shard != origin && row.Limit < 0 && pool.GetTotals(origin).CountedDecreases == 0:
		totals := pool.OpenLink(origin).editRow()
		totals.DecreasesSent, totals.CountedDecreases = uint64(-row.Limit), -row.Limit
	}
}
