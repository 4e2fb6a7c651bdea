package broker

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// A count report costs the member its own releases, which it must then hand to the broker. So a member reports only
// when a proof is likely to need its count.
func (pool *Pool) reportCountIfNeeded() {
	account := pool.Account
	if pool.IsPrimary() || account == nil || account.IsDeleted() {
		return
	}
	link := account.FindLink(pool.primary)
	if link == nil && account.GetFree()+account.GetCount() > 0 {
		failpoint.Count("transfer_from_fallback_broker")
		link = account.OpenLink(pool.primary)
	}
	switch {
	case link == nil:
	case link.HasUnreportedCount() && link.IsCountSettled() && pool.isCountNeeded():
		pool.sendCountReport(link, account.GetCount())
	case link.HasUnreportedUnits():
		pool.sendCountReport(link, 0) // The broker recalls nothing from a member that it believes to be empty.
	}
}

func (pool *Pool) isCountNeeded() bool {
	isRecalled := slices.ContainsFunc(pool.inbound, func(demand inboundDemand) bool {
		return demand.peer == pool.primary && (demand.RequestsCount || pool.Account.GetFree() == 0 ||
			demand.Waiting > 0 && pool.Account.GetFree() < ExhaustionThreshold)
	})
	// No recall empties a gathering member, whose request may have to be refused.
	return (isRecalled || pool.isExhausted || pool.isGathering) && !pool.tree.Peers.IsSuspected(pool.primary)
}

// ReportCount moves a member's whole count to its broker, which needs it to apply the member's releases.
func (pool *Pool) ReportCount() {
	if count := pool.Account.GetCount(); count > 0 && !pool.IsPrimary() {
		pool.sendCountReport(pool.Account.OpenLink(pool.primary), count)
	}
}

func (pool *Pool) sendCountReport(link *ledger.Link, count int64) {
	link.ReportCount(count)
	pool.announcer.Announce(link)
}

// listNonEmptyMembers returns the other shards of this site that may hold units or a count. The primary broker has a
// link with each of them, so a small pool involves few shards. A fallback broker must assume all.
func (pool *Pool) listNonEmptyMembers() (members []topology.ShardID) {
	if !pool.IsPrimary() {
		return pool.tree.ListSitePeers()
	}
	for _, link := range pool.Account.GetLinks() {
		if link.Peer.GetSiteIndex() == pool.tree.GetSiteIndex() && !link.IsMemberEmpty() {
			members = append(members, link.Peer)
		}
	}
	return members
}

// AnnounceTotals follows a change to the count or the links that no method of Pool has made.
func (pool *Pool) AnnounceTotals() {
	pool.ReportCount()
	pool.announcer.AnnounceUnsettled(pool.Account)
}
