package proof

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// A primary broker's links show what its members hold. Those of a fallback broker do not, so it polls its site while
// requests wait for its Availability.

// unitsReportLifetime spans two polls, so that one lost message changes nothing.
const unitsReportLifetime = 2*timing.RetryInterval + timing.UrgentRetryInterval

// polledMember is a fallback broker's record of another shard of its site.
type polledMember struct {
	shard topology.ShardID
	// timer runs while a query has no response.
	timer retry.Timer
	// externalUnits is the last report, which arrived at reportedAt.
	externalUnits int64
	reportedAt    time.Duration
}

// getNetSent returns the units that account has sent to peer, less those that it has received from it.
func getNetSent(account *ledger.Pool, peer topology.ShardID) int64 {
	totals := account.GetTotals(peer)
	return int64(totals.Sent - totals.Received)
}

// HandleUnitsQuery responds to a fallback broker's poll. The report excludes the transfers with that broker, so
// later ones do not outdate it. account may be nil.
func (prover *Prover) HandleUnitsQuery(name string, account *ledger.Pool, from topology.ShardID) {
	units := account.GetFree() + getNetSent(account, from)
	for _, link := range account.GetLinks() {
		if link.Peer != from && link.GetUnconfirmed() > 0 && prover.tree.Peers.IsReachable(link.Peer) {
			units += link.GetUnconfirmed()
		}
	}
	envelope := prover.tree.Peers.GetEnvelope(from)
	envelope.PoolNotices = append(envelope.PoolNotices, protocol.PoolNotice{Pool: name, Kind: protocol.PoolNoticeUnitsReport, Units: units})
}

// HandleUnitsReport takes a member's response to a poll.
func (pool *Pool) HandleUnitsReport(now time.Duration, from topology.ShardID, externalUnits int64) {
	if index := slices.IndexFunc(pool.members, func(member polledMember) bool { return member.shard == from }); index >= 0 {
		member := &pool.members[index]
		member.externalUnits, member.reportedAt, pool.isDirty = externalUnits, now, true
		member.timer.Reset()
	}
}

// needsMemberPoll reports whether this shard acts as a fallback broker for a request that its own units do not cover.
func (pool *Pool) needsMemberPoll(now time.Duration) bool {
	if pool.tree.IsPrimary(pool.name, pool.tree.Shard) {
		return false
	}
	needsUnits := func(current *subscriber) bool {
		return current.hasRecentHints(now) && (!current.isCovered || current.shortage.RequestsCounts)
	}
	return slices.ContainsFunc(pool.subscribers, needsUnits) ||
		pool.need.MaxQuantity > 0 && pool.tree.SelectBroker(pool.name, pool.tree.GetSiteIndex()) == pool.tree.Shard
}

// pollMembers sends the queries that are due, and returns the next deadline.
func (pool *Pool) pollMembers(now time.Duration) time.Duration {
	if !pool.needsMemberPoll(now) {
		return deadline.Never
	}
	peers := pool.tree.Peers
	if pool.members == nil {
		for _, shard := range pool.tree.ListSitePeers() {
			pool.members = append(pool.members, polledMember{shard: shard, reportedAt: -time.Hour})
		}
	}
	for index := range pool.members {
		member := &pool.members[index]
		// All pools have the same ticks, so their queries share one packet per member.
		isDue := now/timing.RetryInterval > member.reportedAt/timing.RetryInterval
		if isDue && peers.IsReachable(member.shard) && member.timer.GetDueTime(now, timing.UrgentRetryInterval, peers, member.shard) <= now {
			member.timer.RecordSend(now, peers.GetLeaderTerm(member.shard))
			envelope := peers.GetEnvelope(member.shard)
			envelope.PoolNotices = append(envelope.PoolNotices, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeUnitsQuery})
		}
	}
	return deadline.AlignUp(now+1, timing.RetryInterval)
}

// sumPolledUnits returns what the reachable members hold. isComplete is set if each has reported recently.
func (pool *Pool) sumPolledUnits(now time.Duration) (units int64, isComplete bool) {
	isComplete = len(pool.members) > 0
	for index := range pool.members {
		if member := &pool.members[index]; pool.tree.Peers.IsReachable(member.shard) {
			units += max(0, member.externalUnits+getNetSent(pool.account, member.shard))
			isComplete = isComplete && now-member.reportedAt < unitsReportLifetime
		}
	}
	return units, isComplete
}
