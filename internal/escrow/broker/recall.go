package broker

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// An overloaded broker looks unreachable too, and recalls from a whole site for each of its pools would keep it so.
// All pools of a fallback broker therefore share a budget.
const (
	siteRecallCostPerShard = 10 * time.Millisecond
	maxSiteRecallCredit    = 3 * time.Second
)

// listRecallTargets returns the other shards of this site that may hold units or a count. The primary broker has a
// link with each of them, so a small pool involves few shards. A fallback broker must ask all from time to time.
func (pool *Pool) listRecallTargets(now time.Duration) (members []topology.ShardID) {
	tree := pool.tree
	if !pool.IsPrimary() && now >= pool.siteRecallEndsAt && tree.takeSiteRecall(now) {
		pool.siteRecallEndsAt = now + 2*retry.Interval
	}
	if now < pool.siteRecallEndsAt {
		return tree.listSitePeers()
	}
	for _, link := range pool.Account.GetLinks() {
		if link.Peer.GetSiteIndex() == tree.GetSiteIndex() && (!pool.IsPrimary() || !link.IsMemberEmpty()) {
			members = append(members, link.Peer)
		}
	}
	return members
}

func (tree *Tree) takeSiteRecall(now time.Duration) bool {
	if tree.siteRecallsPaidAt-now >= maxSiteRecallCredit {
		return false
	}
	tree.siteRecallsPaidAt = max(tree.siteRecallsPaidAt, now) + time.Duration(tree.getSiteShardCount()-1)*siteRecallCostPerShard
	return true
}
