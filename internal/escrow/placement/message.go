package placement

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// HandleMessage handles a peer's message. hasWaiters says whether requests wait for this shard's units, here or at a peer.
func (pool *Pool) HandleMessage(now time.Duration, from topology.ShardID, message *protocol.PlacementMessage, hasWaiters bool) {
	pool.FollowCall(now)
	followsSameCall := message.PlacedAtMillis == pool.placedAtMillis
	mayDonate := followsSameCall && !hasWaiters
	switch message.Kind {
	case protocol.PlacementQuery:
		if pool.mergeSiteDemand(now, from, message); message.HasSurplus {
			pool.FollowChildren(now)
		}
		siteUnits := pool.EstimateSiteUnits()
		if float64(siteUnits)*message.DemandUnits > float64(message.Units)*pool.demand.GetUnits(now) {
			pool.newUnits = 0 // The site that runs out first starts the rounds.
		}
		pool.sendSiteDemand(now, from, protocol.PlacementMessage{Kind: protocol.PlacementSiteReport, Units: siteUnits, Sent: pool.host.GetAccount().GetTotals(from).Sent})
	case protocol.PlacementSiteReport:
		// A site that was added after a call learns of it with its first units.
		site := pool.mergeSiteDemand(now, from, message)
		site.hasReported, site.freeUnits, site.sent = followsSameCall || message.Units == 0, message.Units, message.Sent
	case protocol.PlacementRequest:
		if mayDonate && pool.host.GetDetector().IsReachable(from) {
			pool.donateSurplus(now, from, message)
		}
	case protocol.PlacementRecall:
		if mayDonate && pool.host.GetDetector().IsReachable(from) {
			retainedUnits := max(message.TargetUnits, pool.host.GetRetainedUnits(now))
			pool.host.TransferUnits(from, pool.host.GetAccount().GetFree()-retainedUnits)
		}
		if pool.hasUnitsToReport() {
			pool.host.SendMemberReport(now)
		}
	default: // The host reads a member's report.
	}
}

func (pool *Pool) mergeSiteDemand(now time.Duration, from topology.ShardID, message *protocol.PlacementMessage) *remoteSite {
	site := &pool.getRounds().sites[from.GetSiteIndex()]
	site.demand.RaiseUnits(now, message.DemandUnits, message.TotalDemandUnits)
	pool.demand.RaiseUnits(now, message.EchoedDemandUnits, message.EchoedTotalDemandUnits)
	if rounds := pool.rounds; from == pool.host.GetCluster().GetOrigin(pool.name) {
		if rounds.creationWeights = message.CreationWeights; message.HasAutomaticChild != rounds.hasAutomaticChild {
			rounds.hasAutomaticChild = message.HasAutomaticChild
			pool.FollowChildren(now)
		}
	}
	return site
}

// sendSiteDemand sends message with this site's demand, and an echo of the receiver's.
func (pool *Pool) sendSiteDemand(now time.Duration, to topology.ShardID, message protocol.PlacementMessage) {
	own, echoed := &pool.demand, &pool.rounds.sites[to.GetSiteIndex()].demand
	message.DemandUnits, message.TotalDemandUnits = own.GetUnits(now), own.GetTotalUnits()
	message.EchoedDemandUnits, message.EchoedTotalDemandUnits = echoed.GetUnits(now), echoed.GetTotalUnits()
	if pool.host.GetCluster().GetOrigin(pool.name) == pool.shard && pool.host.GetAccount() != nil {
		message.HasAutomaticChild, message.CreationWeights = pool.hasAutomaticChild(), pool.host.GetAccount().GetRow().CreationWeights
		pool.rounds.hasAutomaticChild, pool.rounds.creationWeights = message.HasAutomaticChild, message.CreationWeights
	}
	pool.sendMessage(to, message)
}

func (pool *Pool) sendMessage(to topology.ShardID, message protocol.PlacementMessage) {
	message.Pool, message.PlacedAtMillis = pool.name, pool.placedAtMillis
	pool.host.SendMessage(to, message)
}
