package broker

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// The steps of spec/placement.md between a broker and its members.

// getUsedUnits returns the net units from a member's broker that are not free. A transfer between the two leaves it unchanged.
func (pool *Pool) getUsedUnits() int64 {
	totals := pool.Account.GetTotals(pool.primary)
	return int64(totals.Received-totals.Sent) - pool.Account.GetFree()
}

// getUsedUnitsOfDemand returns the most used units that a broker derives from a demand. They include the units that claims
// retain, and those in flight to the broker, so a later report may have to correct them.
func (pool *Pool) getUsedUnitsOfDemand() int64 {
	totals := pool.Account.GetTotals(pool.primary)
	return pool.getUsedUnits() + pool.retainedUnits + int64(totals.Sent-totals.Confirmed)
}

// isMemberReportDue starts at an eighth of a member's equal part, and doubles that up to a 32nd of its site's. A member
// with few free units sends none, because its next demand for a refill carries the report.
func (pool *Pool) isMemberReportDue(now time.Duration) bool {
	const minReportUnits = 64
	newUnits := pool.placement.newUnits
	if newUnits < minReportUnits || float64(pool.Account.GetFree()) <= newUnits {
		return false
	}
	equalShare := float64(pool.Account.GetKnownLimit()) / float64(len(pool.tree.Cluster.Sites))
	equalPart := equalShare / float64(max(8, pool.tree.countSharingShards(pool.tree.Shard)))
	return newUnits >= equalPart/8 && newUnits >= min(pool.placement.demand.GetUnits(now)/2, equalShare/32)
}

// hasUnitsToReport reports whether the broker's estimate can be wrong. With no used units, it may still have an earlier report.
func (pool *Pool) hasUnitsToReport() bool {
	return pool.getUsedUnits() != 0 || pool.Account.GetFree() > 0
}

// hasUnreportedReleases reports whether the broker counts a significant number of a member's free units as used.
// No round would recall them.
func (pool *Pool) hasUnreportedReleases() bool {
	if pool.IsPrimary() || pool.placement.reportedUsedUnits == 0 || pool.Account.GetFree() < minRoundUnits || len(pool.tree.Cluster.Sites) == 1 {
		return false
	}
	equalShare := pool.Account.GetKnownLimit() / int64(len(pool.tree.Cluster.Sites))
	return pool.placement.reportedUsedUnits-pool.getUsedUnits() >= max(minRoundUnits, equalShare/32)
}

func (pool *Pool) sendMemberReport(now time.Duration) {
	pool.placement.reportedUsedUnits = pool.getUsedUnits()
	pool.sendPlacement(pool.primary, protocol.PlacementMessage{
		Kind: protocol.PlacementMemberReport, Units: pool.placement.reportedUsedUnits, DemandUnits: pool.placement.takeNewDemand(now),
	})
}

func (pool *Pool) mergeMemberReport(now time.Duration, member topology.ShardID, usedUnits int64, demandUnits float64) {
	pool.placement.recordDemand(now, demandUnits)
	if pool.placement.usedUnits == nil {
		pool.placement.usedUnits = map[topology.ShardID]int64{}
	}
	pool.placement.usedUnits[member] = usedUnits
}

// estimateMemberUnits returns the free units of a link's peer, or 0 if that is in another site.
func (pool *Pool) estimateMemberUnits(link *ledger.Link) int64 {
	if link.Peer.GetSiteIndex() != pool.tree.GetSiteIndex() {
		return 0
	}
	if usedUnits, found := pool.placement.usedUnits[link.Peer]; found {
		return min(max(0, int64(link.GetRow().Sent-link.GetRow().Received)-usedUnits), link.EstimateMemberUnits())
	}
	return link.EstimateMemberUnits()
}

// estimateSiteUnits returns the free units of a broker and its members.
func (pool *Pool) estimateSiteUnits() int64 {
	units := pool.Account.GetFree()
	for _, link := range pool.Account.GetLinks() {
		units += pool.estimateMemberUnits(link)
	}
	return units
}

// donateSurplus sends what the broker can spare. It recalls the rest from its members, for the requester's next round.
func (pool *Pool) donateSurplus(now time.Duration, requester topology.ShardID, request *protocol.PlacementMessage) {
	pool.getRounds().targetUnits = request.TargetUnits
	siteUnits, free := pool.estimateSiteUnits(), pool.Account.GetFree()
	// A broker with less would soon prefetch the same units.
	prefetchUnits := roundUnits(1.5 * siteHorizonSeconds * pool.getSiteRate(now, &pool.outflow))
	remainingUnits := max(siteUnits-request.Units, request.TargetUnits, prefetchUnits)
	if remainingUnits >= siteUnits {
		return
	}
	memberUnits := siteUnits - free
	if memberUnits <= remainingUnits-max(remainingUnits/8, prefetchUnits) {
		pool.transferUnits(requester, siteUnits-remainingUnits)
		return
	}
	brokerUnits := max(remainingUnits/2, prefetchUnits)
	pool.transferUnits(requester, min(siteUnits-remainingUnits, free-brokerUnits))
	retainedFraction := float64(remainingUnits-brokerUnits) / float64(memberUnits)
	for _, link := range pool.Account.GetLinks() {
		if units := pool.estimateMemberUnits(link); units > 0 && !pool.tree.Peers.IsSuspected(link.Peer) {
			pool.sendPlacement(link.Peer, protocol.PlacementMessage{Kind: protocol.PlacementRecall, TargetUnits: roundUnits(float64(units) * retainedFraction)})
		}
	}
}
