package ledger

import (
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// "Fence" in spec/settlement.md.

// Placement names a shard in its cluster.
type Placement struct {
	Cluster *topology.Cluster
	Shard   topology.ShardID
}

func (placement Placement) isOrigin(pool string) bool {
	return placement.Cluster.GetOrigin(pool) == placement.Shard
}

// GetRecoveryNumber returns the only incarnation of shard with which this one exchanges messages.
func (ledger *Ledger) GetRecoveryNumber(shard topology.ShardID) uint32 {
	for _, retirement := range ledger.identity.Retirements {
		if retirement.Shard == shard {
			return retirement.RecoveryNumber
		}
	}
	return 0
}

// rangePrefix yields the committed rows that have prefix, without it, from start on.
func (ledger *Ledger) rangePrefix(prefix, start string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for key, value := range ledger.rows.RangeRows(prefix + start) {
			if suffix, hasPrefix := strings.CutPrefix(key, prefix); !hasPrefix || !yield(suffix, value) {
				return
			}
		}
	}
}

// changeQuarantine runs change, and books its effect on the free units and the count to the quarantine instead.
func (pool *Pool) changeQuarantine(change func()) {
	previous, free, count := pool.row, pool.free, pool.GetCount()
	pool.free = math.MaxInt64 / 2
	change()
	pool.deriveCounters()
	row := pool.editRow()
	row.RetiredUnits, row.RetiredCount = row.RetiredUnits+pool.free-free, row.RetiredCount+count-pool.GetCount()
	if pool.free = free; previous.IsPurged {
		*row = previous
	}
}

// Fence adopts the recoveries of cluster, and returns the pools that have something to announce. It must precede every
// use of a pool in the term.
func (ledger *Ledger) Fence(cluster *topology.Cluster) (changedPools []string) {
	if cluster.CountRecoveries() <= ledger.identity.RecoveryCount {
		return nil
	}
	retirements := protocol.ListRetirements(cluster)
	var retiredPeers []topology.ShardID
	for _, retirement := range retirements {
		if retirement.RecoveryNumber > ledger.GetRecoveryNumber(retirement.Shard) {
			retiredPeers = append(retiredPeers, retirement.Shard)
		}
	}
	ledger.identity.Retirements, ledger.identity.RecoveryCount, ledger.identity.RecoveriesHash = retirements, cluster.CountRecoveries(), cluster.HashRecoveries()
	ledger.SetIdentity(ledger.identity)
	for _, peer := range retiredPeers {
		delete(ledger.incarnations, peer)
		ledger.store.DeleteRow(incarnationRowPrefix + encodePeer(peer))
		for name := range ledger.rangePrefix(linkRowPrefix+encodePeer(peer), "") {
			ledger.GetPool(name).FindLink(peer).reset()
			changedPools = append(changedPools, name)
		}
	}
	isRetired := func(peer topology.ShardID) bool {
		return slices.Contains(retiredPeers, peer) || peer == UnknownPeer && ledger.identity.UncountedLength == 0
	}
	for suffix := range ledger.rangePrefix(handoffTotalsRowPrefix, "") {
		if name, peer, _ := strings.Cut(suffix, "\x00"); isRetired(decodePeer(peer)) {
			pool := ledger.GetPool(name)
			pool.changeQuarantine(func() { pool.fenceHandoffTotals(isRetired) })
		}
	}
	ledger.fenceOpenHandoffs(isRetired)
	return changedPools
}

// reset keeps only the decreases that this shard has made, which the new origin must subtract again. Likewise, a new
// incarnation reports again those that the origin forgets here.
func (link *Link) reset() {
	pool, row := link.pool, link.editRow()
	if units := int64(row.DecreasesReceived); units != 0 {
		// This lowers the count, but returns no unit, so every floor stays true. It must not include them twice.
		if pool.editRow().Limit -= row.getDecreased(); failpoint.IsEnabled("fence_keeps_counted_decreases") {
			pool.editRow().RetiredCount -= row.getDecreased()
		}
		row.DecreasesReceived, row.CountedDecreases = 0, 0
		pool.addLimitVersion(units)
	}
	pool.changeQuarantine(func() { *row = LinkRow{DecreasesSent: row.DecreasesSent, CountedDecreases: row.CountedDecreases} })
}

func (pool *Pool) fenceHandoffTotals(isRetired func(topology.ShardID) bool) {
	if totals := pool.takeHandoffTotals(isRetired); !failpoint.IsEnabled("fence_ignores_handoffs") {
		row := pool.editRow()
		row.Allocated, row.CountOffset = row.Allocated-totals.Units, row.CountOffset-totals.Count
	}
}

func (ledger *Ledger) fenceOpenHandoffs(isRetired func(topology.ShardID) bool) {
	for index := range ledger.loadedHandoffs {
		loaded := &ledger.loadedHandoffs[index]
		loaded.Row.fenceTargets(isRetired)
		if ledger.store.DeleteRow(handoffRowPrefix + loaded.GrantID); loaded.Row.IsDetached() {
			loaded.GrantID = loaded.Row.getDetachedKey()
		}
		ledger.BeginHandoff(loaded.GrantID, &loaded.Row)
	}
	for _, id := range slices.Sorted(maps.Keys(ledger.cartReleases)) {
		handoffs := ledger.editCartRelease(id).Handoffs
		for index := range handoffs {
			item := &handoffs[index]
			row := HandoffRow{ID: item.ID, Target: item.Target, PreviousID: item.PreviousID, PreviousTarget: item.PreviousTarget}
			row.fenceTargets(isRetired)
			item.ID, item.Target, item.PreviousID, item.PreviousTarget = row.ID, row.Target, row.PreviousID, row.PreviousTarget
		}
	}
}

// fenceTargets takes a count-only handoff to a retired target as rejected.
func (row *HandoffRow) fenceTargets(isRetired func(topology.ShardID) bool) {
	if row.IsCountOnly() && isRetired(topology.ShardID(row.Target)) {
		*row = *row.GetPrevious()
	}
	if isRetired(topology.ShardID(row.Target)) {
		row.Target = uint32(UnknownPeer)
	}
	if row.IsCountOnly() && isRetired(topology.ShardID(row.PreviousTarget)) {
		row.PreviousTarget = uint32(UnknownPeer)
	}
}

// HasRetiredTarget reports whether the handoff, or the one that it follows, will never get a response.
func (row *HandoffRow) HasRetiredTarget() bool {
	return row.Target == uint32(UnknownPeer) || row.PreviousTarget == uint32(UnknownPeer)
}

// QuarantineHandoff ends a detached handoff whose retired target may have resold the units.
func (pool *Pool) QuarantineHandoff(detached *HandoffRow) {
	failpoint.Count("handoff_quarantined")
	pool.changeQuarantine(func() { pool.SettleHandoff(detached, false) })
}
