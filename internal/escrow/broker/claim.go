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
	if left.Rank != right.Rank {
		return cmp.Compare(left.Rank, right.Rank)
	}
	return cmp.Compare(left.Home, right.Home)
}

// skipCoveredClaims returns the claims that remain after units have gone to the first ones, and what the next one has got.
func skipCoveredClaims(claims []protocol.UnitClaim, units int64) (remaining []protocol.UnitClaim, coveredUnits int64) {
	for len(claims) > 0 && units >= claims[0].Units {
		units, claims = units-claims[0].Units, claims[1:]
	}
	return claims, max(0, units)
}

// subtractUnits returns what remains of claims after units have gone to the first ones.
func subtractUnits(claims []protocol.UnitClaim, units int64) []protocol.UnitClaim {
	if claims, units = skipCoveredClaims(claims, units); len(claims) > 0 && units > 0 {
		claims = slices.Clone(claims)
		claims[0].Units -= units
	}
	return claims
}

func (claim pendingClaim) isFromMember() bool {
	return claim.demand != nil && claim.demand.Direction == protocol.DirectionUp
}

// listClaims returns the shard's own claims and those of its reachable peers, in order. The result is valid until the next
// call for any pool.
func (pool *Pool) listClaims(need *Need) []pendingClaim {
	claims := pool.tree.claimBuffer[:0]
	for _, claim := range need.claims {
		claims = append(claims, pendingClaim{UnitClaim: claim})
	}
	for claim := range pool.rangePeerClaims {
		claims = append(claims, claim)
	}
	if !failpoint.IsEnabled("own_claims_come_first") {
		slices.SortStableFunc(claims, func(left, right pendingClaim) int { return compareClaims(left.UnitClaim, right.UnitClaim) })
	}
	pool.tree.claimBuffer = claims
	return claims
}

// serveClaims transfers or retains the free units for the claims, in order. It returns what the claims still lack, and
// adds to need the units that its requests have lost.
func (pool *Pool) serveClaims(now time.Duration, need *Need) (unmet []pendingClaim) {
	pool.completeMemberRequests(now, need)
	var lackingUnits int64
	claims := pool.listClaims(need)
	unmet = claims[:0]
	for _, claim := range claims {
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
	if pool.Account.GetFree() == 0 || len(pool.getExclusiveSums()) == 0 {
		return
	}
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
			claims = append(slices.Grow(claims, min(len(unmet), maxClaimCount)-len(claims)), claim.UnitClaim)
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
