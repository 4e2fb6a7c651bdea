package broker

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// "Gathering" in spec/carts.md.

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
		need.claims[index-1].Units = min(need.claims[index-1].Units+claim.Units, protocol.MaxUnits)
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

// listClaims returns the shard's own claims and those of its reachable peers, in order.
func (pool *Pool) listClaims(need *Need) (claims []pendingClaim) {
	for _, claim := range need.claims {
		claims = append(claims, pendingClaim{UnitClaim: claim})
	}
	for index := range pool.inbound {
		if demand := &pool.inbound[index]; len(demand.Claims) > 0 && pool.tree.Peers.IsReachable(demand.peer) {
			for _, claim := range subtractUnits(demand.Claims, pool.getInFlight(demand)) {
				claims = append(claims, pendingClaim{claim, demand})
			}
		}
	}
	if !failpoint.IsEnabled("own_claims_come_first") {
		slices.SortStableFunc(claims, func(left, right pendingClaim) int { return compareClaims(left.UnitClaim, right.UnitClaim) })
	}
	return claims
}

// serveClaims transfers or retains the free units for the claims, in order. It returns what the claims still lack, and
// adds to need the units that its requests have lost.
func (pool *Pool) serveClaims(now time.Duration, need *Need) (unmet []pendingClaim) {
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

// selectClaims returns the first unmet claims that peer should serve. Another site gets only those of this site.
func (pool *Pool) selectClaims(unmet []pendingClaim, peer topology.ShardID) (claims []protocol.UnitClaim) {
	siteIndex := pool.tree.GetSiteIndex()
	for _, claim := range unmet {
		source := claim.demand
		isForwarded := source == nil || source.peer != peer &&
			(source.Direction == protocol.DirectionUp || source.Direction == protocol.DirectionAcross && peer.GetSiteIndex() == siteIndex)
		if isForwarded && len(claims) < maxClaimCount {
			claims = append(claims, claim.UnitClaim)
		}
	}
	return claims
}

// areClaimsOutdated reports whether a peer that has known should get current at once: if the first claim has another
// rank, or the units have doubled or halved. Units that it sent for decided carts would lose a round trip.
func areClaimsOutdated(known, current []protocol.UnitClaim) bool {
	if len(known) == 0 || len(current) == 0 {
		return len(known) != len(current)
	}
	knownUnits, currentUnits := sumClaims(known), sumClaims(current)
	return compareClaims(known[0], current[0]) != 0 || currentUnits > 2*knownUnits || knownUnits > 2*currentUnits
}

func sumClaims(claims []protocol.UnitClaim) (units int64) {
	for _, claim := range claims {
		units += claim.Units
	}
	return units
}
