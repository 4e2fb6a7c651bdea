package broker

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The brokers' part of spec/priority.md.

// maxClaimCount bounds the claims of one Need or Demand. Progress needs only the first.
const maxClaimCount = 16

// pendingClaim is a claim that this shard could serve. demand is nil if it is the shard's own.
type pendingClaim struct {
	protocol.UnitClaim
	demand *inboundDemand
}

// AddClaim includes a claim, whether or not the free units cover it. It keeps the first maxClaimCount.
func (need *Need) AddClaim(claim protocol.UnitClaim) {
	index := len(need.claims)
	for index > 0 && compareClaims(claim, need.claims[index-1]) < 0 {
		index--
	}
	if index > 0 && compareClaims(claim, need.claims[index-1]) == 0 {
		merged := &need.claims[index-1]
		merged.Units, merged.IsExclusive = min(merged.Units+claim.Units, protocol.MaxUnits), merged.IsExclusive || claim.IsExclusive
		merged.FirstQuantity = cmp.Or(merged.FirstQuantity, claim.FirstQuantity)
	} else if index < maxClaimCount {
		need.claims = slices.Insert(need.claims[:min(len(need.claims), maxClaimCount-1)], index, claim)
	}
}

// compareClaims is the same order at every shard and in every pool, however wrong the clocks are.
func compareClaims(left, right protocol.UnitClaim) int {
	return cmp.Or(cmp.Compare(left.Rank, right.Rank), cmp.Compare(left.Home, right.Home))
}

// subtractUnits returns what remains of claims after units have gone to the first ones.
func subtractUnits(claims []protocol.UnitClaim, units int64) []protocol.UnitClaim {
	for len(claims) > 0 && units >= claims[0].Units {
		units, claims = units-claims[0].Units, claims[1:]
	}
	if len(claims) > 0 && units > 0 {
		claims = slices.Clone(claims)
		claims[0].Units -= units
	}
	return claims
}

// rangePeerClaims yields what the claims of reachable peers still lack.
func (pool *Pool) rangePeerClaims(yield func(pendingClaim) bool) {
	for index := range pool.inbound {
		if demand := &pool.inbound[index]; len(demand.Claims) > 0 && pool.tree.Peers.IsReachable(demand.peer) {
			for _, claim := range subtractUnits(demand.Claims, pool.getInFlight(demand)) {
				if !yield(pendingClaim{claim, demand}) {
					return
				}
			}
		}
	}
}

func (pool *Pool) precedesRank(claim pendingClaim, rank int64) bool {
	return compareClaims(claim.UnitClaim, protocol.UnitClaim{Rank: rank, Home: pool.tree.Shard}) < 0
}

func (claim pendingClaim) isFromMember() bool {
	return claim.demand != nil && claim.demand.Direction == protocol.DirectionUp
}

// GetAvailableUnits returns the free units that the peers' exclusive claims leave to a request of this shard with rank. If its
// claim isExclusive too, it yields only to a broker's members: units that followed the first claim from site to site could be
// neither granted nor proven to be allocated.
func (pool *Pool) GetAvailableUnits(rank int64, isExclusive bool) int64 {
	units := pool.Account.GetFree()
	if units == 0 {
		return 0
	}
	for claim := range pool.rangePeerClaims {
		if claim.IsExclusive && pool.precedesRank(claim, rank) && (!isExclusive || claim.isFromMember()) {
			units = max(0, units-claim.Units)
		}
	}
	return units
}

// IsYielding reports whether free units will go to a peer's claim that precedes rank.
func (pool *Pool) IsYielding(rank int64) bool {
	for claim := range pool.rangePeerClaims {
		if pool.precedesRank(claim, rank) {
			return true
		}
	}
	return false
}

// listClaims returns the shard's own claims and those of its reachable peers, in order.
func (pool *Pool) listClaims(need *Need) (claims []pendingClaim) {
	for _, claim := range need.claims {
		claims = append(claims, pendingClaim{UnitClaim: claim})
	}
	for claim := range pool.rangePeerClaims {
		claims = append(claims, claim)
	}
	if !failpoint.IsEnabled("own_claims_come_first") {
		slices.SortStableFunc(claims, func(left, right pendingClaim) int { return compareClaims(left.UnitClaim, right.UnitClaim) })
	}
	return claims
}

// serveClaims transfers or retains the free units for the claims, in order. It returns what the claims still lack, and
// adds to need the units that its requests have lost.
func (pool *Pool) serveClaims(now time.Duration, need *Need) (unmet []pendingClaim) {
	pool.completeMemberRequests(now, need)
	var lackingUnits int64
	for _, claim := range pool.listClaims(need) {
		units := min(claim.Units, pool.getSpareUnits())
		if claim.Units -= units; claim.Units > 0 {
			unmet = append(unmet, claim)
		}
		if claim.demand != nil {
			pool.serveDemand(now, claim.demand, units)
		} else {
			pool.retainedUnits, lackingUnits = pool.retainedUnits+units, lackingUnits+claim.Units
		}
	}
	if pool.retainedUnits > 0 {
		failpoint.Count("cart_retains_units")
	}
	if lostUnits := lackingUnits - need.Units; lostUnits > 0 {
		need.Add(lostUnits, lostUnits)
	}
	return unmet
}

// completeMemberRequests serves the exclusive claims of a broker's members before other sites, while the free units
// complete the site's first such request.
func (pool *Pool) completeMemberRequests(now time.Duration, need *Need) {
	for _, claim := range pool.listClaims(need) {
		switch free := pool.Account.GetFree(); {
		case !claim.IsExclusive || claim.demand != nil && !claim.isFromMember():
		case claim.demand == nil || claim.FirstQuantity == 0 || claim.FirstQuantity > free:
			return
		default:
			pool.serveDemand(now, claim.demand, min(claim.Units, free))
		}
	}
}

// selectClaims returns the first unmet claims that peer should serve. Another site gets only those of this site.
func (pool *Pool) selectClaims(unmet []pendingClaim, peer topology.ShardID) (claims []protocol.UnitClaim) {
	siteIndex := pool.tree.GetSiteIndex()
	for _, claim := range unmet {
		source := claim.demand
		isForwarded := source == nil || source.peer != peer &&
			(source.Direction == protocol.DirectionUp || source.Direction == protocol.DirectionAcross && peer.GetSiteIndex() == siteIndex)
		if isForwarded && len(claims) < maxClaimCount {
			if source != nil || peer.GetSiteIndex() != siteIndex {
				claim.FirstQuantity = 0 // Only a member's own broker reads it, so its changes need no other message.
			}
			claims = append(claims, claim.UnitClaim)
		}
	}
	return claims
}

// areClaimsOutdated reports whether a peer that got sent, and has since delivered deliveredUnits, should get current at once.
// It would otherwise send too few units, or send them in the wrong order, or lose a round trip with units for decided requests.
func areClaimsOutdated(sent, current []protocol.UnitClaim, deliveredUnits int64) bool {
	known := subtractUnits(sent, deliveredUnits)
	if len(known) == 0 || len(current) == 0 {
		return len(known) != len(current)
	}
	knownUnits, currentUnits := sumClaims(known), sumClaims(current)
	knownExclusive, currentExclusive := sumExclusiveClaims(known), sumExclusiveClaims(current)
	return compareClaims(known[0], current[0]) != 0 || known[0].FirstQuantity != current[0].FirstQuantity ||
		currentUnits > 2*knownUnits || knownUnits > 2*currentUnits ||
		currentExclusive > 2*knownExclusive || currentExclusive > knownExclusive && deliveredUnits > 0
}

func sumExclusiveClaims(claims []protocol.UnitClaim) (units int64) {
	for _, claim := range claims {
		if claim.IsExclusive {
			units += claim.Units
		}
	}
	return units
}

func sumClaims(claims []protocol.UnitClaim) (units int64) {
	for _, claim := range claims {
		units += claim.Units
	}
	return units
}
