package broker

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/placement"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// placementHost implements placement.Host.
type placementHost struct{ *Pool }

func (host placementHost) GetAccount() *ledger.Pool { return host.Account }

func (host placementHost) GetCluster() *topology.Cluster { return host.tree.Cluster }

func (host placementHost) GetDetector() protocol.FailureDetector { return host.tree.Peers }

func (host placementHost) IsExhausted() bool { return host.isExhausted }

func (host placementHost) EstimateMemberUnits(link *ledger.Link) int64 {
	if usedUnits, found := host.usedUnits[link.Peer]; found {
		return min(max(0, int64(link.GetRow().Sent-link.GetRow().Received)-usedUnits), link.EstimateMemberUnits())
	}
	return link.EstimateMemberUnits()
}

func (host placementHost) GetRetainedUnits(now time.Duration) int64 {
	if host.IsPrimary() {
		return rebalance.RoundUnits(1.5 * siteHorizonSeconds * host.getSiteRate(now, &host.outflow))
	}
	return rebalance.RoundUnits(refillFactor * memberLowWaterSeconds * host.requestedUnits.GetRate(now))
}

func (host placementHost) TransferUnits(to topology.ShardID, units int64) {
	host.transferUnits(to, units)
}

func (host placementHost) OpenLink(to topology.ShardID) { host.offerUnits(to, 0) }

func (host placementHost) SendMessage(to topology.ShardID, message protocol.PlacementMessage) {
	envelope := host.tree.Peers.GetEnvelope(to)
	envelope.Placements = append(envelope.Placements, message)
}

func (host placementHost) SendMemberReport(now time.Duration) {
	usedUnits := host.Placement.GetUsedUnits()
	host.SendMessage(host.primary, protocol.PlacementMessage{
		Pool: host.name, Kind: protocol.PlacementMemberReport, Units: usedUnits, DemandUnits: host.Placement.TakeMemberReport(now, usedUnits),
	})
}

// limitLowWater keeps a site's prefetch from taking back the units that a round has moved.
func (pool *Pool) limitLowWater(units int64) int64 {
	return min(units, max(pool.Placement.GetTargetUnits()/4, minMemberUnits))
}

// followPlacementCall lets an operator's weights, also those of descendants, replace the equal share that a drained site takes back.
func (pool *Pool) followPlacementCall(now time.Duration) {
	if pool.Placement.FollowCall(now); now >= pool.restoreAt && pool.Placement.HasWeights() {
		pool.endRestore()
		pool.Placement.StartRestore(now)
	}
}

// resumePlacement continues an earlier leader's restore and rounds, which no request may prompt before the next cut.
func (pool *Pool) resumePlacement(now time.Duration) {
	if pool.Account == nil || pool.Account.IsDeleted() {
		return
	}
	if pool.Account.GetRow().RestoreUnits > 0 && pool.restoreAt == deadline.Never {
		pool.restoreAt = retry.Align(now + placement.RestoreDelay)
	}
	pool.Placement.ResumeRounds(now)
}

// HandlePlacement handles a peer's message. hasWaiters says whether requests wait for units at this shard.
func (pool *Pool) HandlePlacement(now time.Duration, from topology.ShardID, message *protocol.PlacementMessage, hasWaiters bool) {
	if pool.followPlacementCall(now); message.Kind == protocol.PlacementMemberReport {
		pool.mergeMemberReport(now, from, message.Units, message.DemandUnits)
		return
	}
	pool.Placement.HandleMessage(now, from, message, hasWaiters || slices.ContainsFunc(pool.inbound, func(demand inboundDemand) bool { return demand.Waiting > 0 }))
}

// getUsedUnitsOfDemand returns the most used units that a broker derives from a demand. They include the units that claims
// retain, and those in flight to the broker, so a later report may have to correct them.
func (pool *Pool) getUsedUnitsOfDemand() int64 {
	totals := pool.Account.GetTotals(pool.primary)
	return pool.Placement.GetUsedUnits() + pool.retainedUnits + int64(totals.Sent-totals.Confirmed)
}

func (pool *Pool) mergeMemberReport(now time.Duration, member topology.ShardID, usedUnits int64, demandUnits float64) {
	if pool.Placement.RecordDemand(now, demandUnits); pool.usedUnits == nil {
		pool.usedUnits = map[topology.ShardID]int64{}
	}
	pool.usedUnits[member] = usedUnits
}
