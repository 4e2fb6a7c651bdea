package broker

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// OfferLifetime is how long a release waits for a buyer at another shard.
	OfferLifetime = 250 * time.Millisecond
	// FrequentBuyerRate is the requests without units per second at which one shard finds a match alone.
	FrequentBuyerRate = 150
	// minMarketRate is the rate at which a site is likely to bid for any common quantity in time.
	minMarketRate = 60
	// For an exhausted pool, that rate falls by 1 per shard of the site, down to minLargeSiteMarketRate,
	// because a publication costs packets at every shard. journal/sold-out-cost.md has the trade-off.
	minLargeSiteMarketRate = 20
	// A site that has enough buyers keeps an offer, unless another has busierSiteFactor times as many.
	busierSiteFactor = 3
	// bidPeriod keeps the shards bidding between offers, since telling them costs a message each.
	bidPeriod = 2 * time.Second
	// maxOffers bounds the book. More releases than this outnumber the buyers anyway.
	maxOffers            = 256
	shortageTimeConstant = 500 * time.Millisecond
)

// ResaleDemand is the rate of requests without units at a shard, or at the site that it brokers for.
type ResaleDemand struct {
	Shard        topology.ShardID
	ShortageRate float64
}

// Market pairs releases into a sold-out pool with buyers at other shards, so that the releases need
// not be published. Sellers offer their releases to the broker. While it has offers, shards bid with
// a sample of the requests that they would refuse.
type Market struct {
	name      string
	tree      *Tree
	shortages rateEstimator
	offers    []offer
	bidUntil  time.Duration
}

type offer struct {
	protocol.MarketNotice
	expiresAt time.Duration
}

// NewMarket returns an empty market for a pool.
func NewMarket(tree *Tree, name string) *Market {
	return &Market{name: name, tree: tree, shortages: newRateEstimator(shortageTimeConstant)}
}

// RecordShortage counts a request that the shard had no units for.
func (market *Market) RecordShortage(now time.Duration) { market.shortages.addEvent(now, 1) }

// GetShortageRate returns this shard's rate of such requests.
func (market *Market) GetShortageRate(now time.Duration) float64 {
	return market.shortages.getEventRate(now)
}

// WantsBids reports whether this shard, as a broker, has recently had an offer.
func (market *Market) WantsBids(now time.Duration) bool { return now < market.bidUntil }

// GetBidInterval returns the time between one shard's bids that limits a site to 1,000 a second.
func (market *Market) GetBidInterval() time.Duration {
	return time.Duration(market.tree.getSiteShardCount()) * time.Millisecond
}

// Send addresses a notice about this pool to a shard.
func (market *Market) Send(to topology.ShardID, notice protocol.MarketNotice) {
	notice.Pool = market.name
	envelope := market.tree.Peers.GetEnvelope(to)
	envelope.MarketNotices = append(envelope.MarketNotices, notice)
}

// SendToBroker addresses a notice to the own site's broker.
func (market *Market) SendToBroker(notice protocol.MarketNotice) {
	market.Send(market.tree.SelectBroker(market.name, market.tree.GetSiteIndex()), notice)
}

// HandleOffer directs an offer to a site with buyers, given each site's demand.
func (market *Market) HandleOffer(now time.Duration, notice protocol.MarketNotice, sites []ResaleDemand, leases Leases) {
	minRate := float64(minMarketRate)
	if leases.GetMaxUnallocated(now) < exhaustionThreshold {
		minRate = max(minLargeSiteMarketRate, minRate-float64(market.tree.getSiteShardCount()))
	}
	best := ResaleDemand{Shard: market.tree.Shard, ShortageRate: minRate}
	if notice.Kind == protocol.MarketOffer {
		best = market.selectSite(sites, minRate)
	}
	market.offers = slices.DeleteFunc(market.offers, func(offer offer) bool { return offer.expiresAt <= now })
	siteIndex := best.Shard.GetSiteIndex()
	shardCount := market.tree.Cluster.Sites[siteIndex].ShardCount
	switch {
	case best.ShortageRate < minRate || len(market.offers) >= maxOffers:
		market.Send(notice.Shard, protocol.MarketNotice{Kind: protocol.MarketOfferDeclined, OfferID: notice.OfferID})
	case siteIndex == market.tree.GetSiteIndex():
		market.offers = append(market.offers, offer{notice, now + OfferLifetime})
		market.bidUntil = now + bidPeriod
	case best.ShortageRate >= FrequentBuyerRate*float64(shardCount):
		// Any shard there finds a buyer after the release has arrived, so no buyer waits for it.
		target := topology.MakeShardID(siteIndex, int(notice.OfferID%uint64(shardCount)))
		market.Send(notice.Shard, protocol.MarketNotice{Kind: protocol.MarketAssignment, Shard: target, OfferID: notice.OfferID})
	default:
		notice.Kind = protocol.MarketForwardedOffer
		market.Send(best.Shard, notice)
	}
}

// selectSite prefers the own site if that has enough buyers, and else returns the busiest.
func (market *Market) selectSite(sites []ResaleDemand, minRate float64) ResaleDemand {
	var own, busiest ResaleDemand
	for _, site := range sites {
		if site.Shard == market.tree.Shard {
			own = site
		}
		if site.ShortageRate > busiest.ShortageRate && !market.tree.Peers.IsSuspected(site.Shard) {
			busiest = site
		}
	}
	if own.ShortageRate >= min(2*minMarketRate, max(minRate, busiest.ShortageRate/busierSiteFactor)) {
		return own
	}
	return busiest
}

// HandleBid pairs a bid with the oldest offer of the same size.
func (market *Market) HandleBid(now time.Duration, bidder topology.ShardID, bid protocol.MarketNotice) {
	index := slices.IndexFunc(market.offers, func(offer offer) bool { return offer.Units == bid.Units && now < offer.expiresAt })
	if index < 0 {
		market.Send(bidder, protocol.MarketNotice{Kind: protocol.MarketBidDeclined, BidID: bid.BidID})
		return
	}
	paired := market.offers[index]
	market.offers = slices.Delete(market.offers, index, index+1)
	market.Send(bidder, protocol.MarketNotice{Kind: protocol.MarketBidAccepted, Shard: paired.Shard, BidID: bid.BidID})
	market.Send(paired.Shard, protocol.MarketNotice{Kind: protocol.MarketAssignment, Shard: bidder, OfferID: paired.OfferID, BidID: bid.BidID})
}
