package broker

import (
	"math/bits"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// minSpreadUnits is the smallest part worth giving to every shard in advance. A pool with smaller
// parts stays with its brokers, so its cost does not grow with the number of nodes.
const minSpreadUnits = 20

// HandleTransfer merges a peer's totals into Account, which must exist, and returns the units
// credited. An error means that this shard has lost committed state.
func (pool *Pool) HandleTransfer(now time.Duration, from topology.ShardID, transfer *protocol.Transfer) (int64, error) {
	link := pool.Account.OpenLink(from)
	isFirstCredit := link.GetRow().Received == 0
	credited, err := link.Merge(transfer.Sent, transfer.Received)
	if err != nil {
		return 0, err
	}
	if err := pool.mergeLimit(now, link, &transfer.Limit); err != nil {
		return 0, err
	}
	if credited > 0 {
		pool.endPrefetchRecall(from)
		if from.GetSiteIndex() == pool.tree.GetSiteIndex() {
			pool.netOutflow.removeUnits(now, credited)
		}
	}
	if owed := link.GetRow().Owed; owed > 0 {
		link.SetOwed(0)
		pool.give(now, from, min(owed, pool.Account.GetFree()))
	}
	if !transfer.IsReply {
		pool.announce(now, link, true)
	}
	switch primary := pool.tree.Cluster.GetBroker(pool.name, pool.tree.GetSiteIndex()); {
	case primary == pool.tree.Shard:
		if isFirstCredit && from == pool.tree.Cluster.GetOrigin(pool.name) {
			pool.spreadInSite(now, credited)
		}
	case !pool.Account.GetTotals(primary).IsEstablished:
		// Rights came through a stand-in. The link tells the primary to include this shard in
		// recalls and proofs.
		pool.announce(now, pool.Account.OpenLink(primary), false)
		failpoint.Count("transfer_from_fallback_broker")
	}
	return credited, nil
}

// Distribute shares units that the origin has just minted among the sites, equally unless weights
// gives one relative share per site.
func (pool *Pool) Distribute(now time.Duration, units int64, weights []int64) {
	getWeight := func(siteIndex int) uint64 {
		if len(weights) != len(pool.tree.Cluster.Sites) {
			return 1
		}
		return uint64(weights[siteIndex])
	}
	var totalWeight uint64
	for siteIndex := range pool.tree.Cluster.Sites {
		totalWeight += getWeight(siteIndex)
	}
	// Dividing what remains spreads the remainders, so a pool of 4 has a unit in each of four sites.
	ownPart := units
	for siteIndex := range pool.tree.Cluster.Sites {
		if siteIndex == pool.tree.GetSiteIndex() {
			continue
		}
		high, low := bits.Mul64(uint64(ownPart), getWeight(siteIndex))
		part, _ := bits.Div64(high, low, max(totalWeight, 1))
		ownPart, totalWeight = ownPart-int64(part), totalWeight-getWeight(siteIndex)
		link := pool.Account.OpenLink(pool.tree.Cluster.GetBroker(pool.name, siteIndex))
		link.SetOwed(min(link.GetRow().Owed+int64(part), protocol.MaxUnits))
		pool.announce(now, link, false)
	}
	pool.spreadInSite(now, ownPart)
}

// IsDistributed reports whether every reachable peer has confirmed its part.
func (pool *Pool) IsDistributed() bool {
	for _, link := range pool.Account.GetLinks() {
		if !link.IsSettled() && pool.tree.Peers.IsReachable(link.Peer) {
			return false
		}
	}
	return true
}

// spreadInSite hands half of a site's new part to its shards and keeps half for refills.
func (pool *Pool) spreadInSite(now time.Duration, units int64) {
	spareUnits := pool.Account.GetFree()
	for index := range pool.outbound {
		// Units that a waiting request needs would be stranded at a shard whose failure is not yet known.
		spareUnits = min(spareUnits, pool.Account.GetFree()-pool.outbound[index].sent.Waiting)
	}
	part := min(units, spareUnits) / int64(2*pool.tree.getSiteShardCount())
	if part < minSpreadUnits {
		return
	}
	for _, peer := range pool.tree.listSitePeers() {
		if pool.tree.Peers.IsReachable(peer) {
			pool.give(now, peer, part)
		}
	}
}

// give debits units for a peer. The announcement leaves when the debit has committed.
func (pool *Pool) give(now time.Duration, peer topology.ShardID, units int64) {
	if units <= 0 {
		return
	}
	link := pool.Account.OpenLink(peer)
	link.Debit(units)
	pool.announce(now, link, false)
	pool.tree.Counters.Transfers++
}

func (pool *Pool) announce(now time.Duration, link *ledger.Link, isReply bool) {
	envelope, totals := pool.tree.Peers.GetDurableEnvelope(link.Peer), link.GetRow()
	if failpoint.IsEnabled("announce_before_commit") {
		envelope = pool.tree.Peers.GetEnvelope(link.Peer)
	}
	envelope.Transfers = append(envelope.Transfers, protocol.Transfer{
		Pool: pool.name, CreatedLimit: pool.Account.GetCreatedLimit(),
		Sent: totals.Sent, Received: totals.Received, IsReply: isReply, Limit: link.GetLimitReport(),
	})
	if !isReply {
		pool.announceAt = min(pool.announceAt, GetRetryTime(now, RetryInterval))
	}
}

// announceLinks repeats announcements until they are confirmed. A transfer never times out.
func (pool *Pool) announceLinks(now time.Duration) {
	if now < pool.announceAt {
		return
	}
	pool.announceAt = deadline.Never
	for _, link := range pool.Account.GetLinks() {
		if link.IsSettled() {
			continue
		}
		pool.announceAt = GetRetryTime(now, RetryInterval)
		if pool.tree.Peers.IsReachable(link.Peer) {
			pool.announce(now, link, false)
		}
	}
}
