package placement

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
)

// The steps of spec/placement.md between a broker and its members.

// GetUsedUnits returns the net units from a member's broker that are not free. A transfer between the two leaves it unchanged.
func (pool *Pool) GetUsedUnits() int64 {
	totals := pool.host.GetAccount().GetTotals(pool.broker)
	return int64(totals.Received-totals.Sent) - pool.host.GetAccount().GetFree()
}

// isMemberReportDue starts at an eighth of a member's equal part, and doubles that up to a 32nd of its site's. A member
// with few free units sends none, because its next demand for a refill carries the report.
func (pool *Pool) isMemberReportDue(now time.Duration) bool {
	const minReportUnits = 64
	newUnits := pool.newUnits
	if newUnits < minReportUnits || float64(pool.host.GetAccount().GetFree()) <= newUnits {
		return false
	}
	equalShare := float64(pool.host.GetAccount().GetKnownLimit()) / float64(len(pool.host.GetCluster().Sites))
	equalPart := equalShare / float64(max(8, rebalance.CountSharingShards(pool.host.GetCluster(), pool.shard)))
	return newUnits >= equalPart/8 && newUnits >= min(pool.demand.GetUnits(now)/2, equalShare/32)
}

// hasUnitsToReport reports whether the broker's estimate can be wrong. With no used units, it may still have an earlier report.
func (pool *Pool) hasUnitsToReport() bool {
	return pool.GetUsedUnits() != 0 || pool.host.GetAccount().GetFree() > 0
}

// hasUnreportedReleases reports whether the broker counts a significant number of a member's free units as used.
// No round would recall them.
func (pool *Pool) hasUnreportedReleases() bool {
	if pool.isBroker() || pool.reportedUsedUnits == 0 || pool.host.GetAccount().GetFree() < MinRoundUnits || len(pool.host.GetCluster().Sites) == 1 {
		return false
	}
	equalShare := pool.host.GetAccount().GetKnownLimit() / int64(len(pool.host.GetCluster().Sites))
	return pool.reportedUsedUnits-pool.GetUsedUnits() >= max(MinRoundUnits, equalShare/32)
}

// TakeMemberReport returns the new demand for a message that tells the broker of usedUnits.
func (pool *Pool) TakeMemberReport(now time.Duration, usedUnits int64) (demandUnits float64) {
	pool.reportedUsedUnits = usedUnits
	return pool.takeNewDemand(now)
}

// estimateMemberUnits returns 0 if the link's peer is in another site.
func (pool *Pool) estimateMemberUnits(link *ledger.Link) int64 {
	if link.Peer.GetSiteIndex() != pool.shard.GetSiteIndex() {
		return 0
	}
	return pool.host.EstimateMemberUnits(link)
}

// EstimateSiteUnits returns the free units of a broker and its members.
func (pool *Pool) EstimateSiteUnits() int64 {
	units := pool.host.GetAccount().GetFree()
	for _, link := range pool.host.GetAccount().GetLinks() {
		units += pool.estimateMemberUnits(link)
	}
	return units
}

// donateSurplus sends what the broker can spare. It recalls the rest from its members, for the requester's next round.
func (pool *Pool) donateSurplus(now time.Duration, requester topology.ShardID, request *protocol.PlacementMessage) {
	pool.getRounds().targetUnits = request.TargetUnits
	siteUnits, free := pool.EstimateSiteUnits(), pool.host.GetAccount().GetFree()
	prefetchUnits := pool.host.GetRetainedUnits(now)
	remainingUnits := max(siteUnits-request.Units, request.TargetUnits, prefetchUnits)
	if remainingUnits >= siteUnits {
		return
	}
	memberUnits := siteUnits - free
	if memberUnits <= remainingUnits-max(remainingUnits/8, prefetchUnits) {
		pool.host.TransferUnits(requester, siteUnits-remainingUnits)
		return
	}
	brokerUnits := max(remainingUnits/2, prefetchUnits)
	pool.host.TransferUnits(requester, min(siteUnits-remainingUnits, free-brokerUnits))
	retainedFraction := float64(remainingUnits-brokerUnits) / float64(memberUnits)
	for _, link := range pool.host.GetAccount().GetLinks() {
		if units := pool.estimateMemberUnits(link); units > 0 && !pool.host.GetDetector().IsSuspected(link.Peer) {
			pool.sendMessage(link.Peer, protocol.PlacementMessage{Kind: protocol.PlacementRecall, TargetUnits: rebalance.RoundUnits(float64(units) * retainedFraction)})
		}
	}
}
