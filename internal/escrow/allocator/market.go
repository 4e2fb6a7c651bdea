package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/lease"
)

// A buyer's refusal is postponed for this long: for the broker's answer to its bid, and then for the
// handoff from a seller in the same or in another site.
const (
	bidTimeout           = 10 * time.Millisecond
	localHandoffTimeout  = 50 * time.Millisecond
	remoteHandoffTimeout = 500 * time.Millisecond
)

// takeID returns a number that no leader of this shard has used before.
func (allocator *Allocator) takeID() uint64 {
	const termShift = 40
	allocator.idCount++
	return allocator.Log.GetTerm()<<termShift | allocator.idCount
}

// shouldBid reports whether a request that the bound refuses should first try the broker's offers.
func (allocator *Allocator) shouldBid(pool *pool, bound lease.Bound, current *call) bool {
	return bound.WantsBids && !current.hasBid && current.request.Operation == protocol.OperationGrant && allocator.now.Monotonic >= pool.nextBidAt
}

func (allocator *Allocator) sendBid(pool *pool, waiter *call) {
	now := allocator.now.Monotonic
	pool.nextBidAt = now + pool.market.GetBidInterval()
	waiter.hasBid, waiter.bidID, waiter.refusalPostponedUntil = true, allocator.takeID(), now+bidTimeout
	pool.market.SendToBroker(protocol.MarketNotice{Kind: protocol.MarketBid, Units: waiter.getUnits(), BidID: waiter.bidID})
}

func (allocator *Allocator) sendOffer(pool *pool, lowering *lowering) {
	lowering.offerID, lowering.offeredAt = allocator.takeID(), allocator.now.Monotonic
	pool.market.SendToBroker(protocol.MarketNotice{
		Kind: protocol.MarketOffer, Shard: allocator.shard, Units: lowering.units, OfferID: lowering.offerID,
	})
}

func (allocator *Allocator) handleMarketNotice(from topology.ShardID, notice *protocol.MarketNotice) {
	now, pool := allocator.now.Monotonic, allocator.touchPool(notice.Pool)
	leases := allocator.getLeases(pool)
	switch notice.Kind {
	case protocol.MarketOffer, protocol.MarketForwardedOffer:
		pool.market.HandleOffer(now, *notice, leases.ListDemands(now, protocol.LeaseLevelSite), leases)
	case protocol.MarketBid:
		pool.market.HandleBid(now, from, *notice)
	case protocol.MarketAssignment, protocol.MarketOfferDeclined:
		allocator.handleOfferAnswer(pool, notice)
	case protocol.MarketBidAccepted, protocol.MarketBidDeclined:
		allocator.handleBidAnswer(pool, notice)
	}
}

func (allocator *Allocator) handleOfferAnswer(pool *pool, notice *protocol.MarketNotice) {
	index := slices.IndexFunc(pool.lowerings, func(lowering *lowering) bool {
		return lowering.offerID == notice.OfferID && lowering.stage == stageOffered
	})
	switch {
	case index < 0 || notice.Shard == allocator.shard && notice.Kind == protocol.MarketAssignment:
		// The release found a buyer here in the meantime, or is about to.
		if notice.BidID != 0 {
			pool.market.Send(notice.Shard, protocol.MarketNotice{Kind: protocol.MarketBidDeclined, BidID: notice.BidID})
		}
	case notice.Kind == protocol.MarketAssignment:
		allocator.beginHandoff(pool, pool.lowerings[index], notice.Shard, false)
	default:
		pool.lowerings[index].stage = stageUnmatched
	}
}

func (allocator *Allocator) handleBidAnswer(pool *pool, notice *protocol.MarketNotice) {
	index := slices.IndexFunc(pool.waiters, func(waiter *call) bool { return waiter.bidID == notice.BidID })
	if index < 0 {
		return
	}
	switch waiter := pool.waiters[index]; {
	case notice.Kind == protocol.MarketBidDeclined:
		waiter.bidID, waiter.refusalPostponedUntil = 0, 0
	case notice.Shard.GetSiteIndex() == allocator.shard.GetSiteIndex():
		waiter.refusalPostponedUntil = allocator.now.Monotonic + localHandoffTimeout
	default:
		waiter.refusalPostponedUntil = allocator.now.Monotonic + remoteHandoffTimeout
	}
}

// hasFrequentBuyers reports whether a release is likely to be absorbed by this shard's own buyers.
func (allocator *Allocator) hasFrequentBuyers(pool *pool) bool {
	now := allocator.now.Monotonic
	if pool.rights.Account.GetFree() > 0 && now-pool.rights.GetLastAttemptTime() < localMatchTime {
		return true // Each grant adds slack.
	}
	return pool.market.GetShortageRate(now) >= broker.FrequentBuyerRate/2
}
