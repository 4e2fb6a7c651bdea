package broker

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// exclusiveClaims caches the peers' exclusive claims, which each waiting request of the pool reads at each advance.
type exclusiveClaims struct {
	// mayExist is unset only if no inbound demand has an exclusive claim.
	mayExist bool
	// sums is valid while isValid is set, and step is that of the Tree. It is sorted by compareClaims.
	sums    []claimSum
	isValid bool
	step    uint64
}

// claimSum holds the units of a claim and of all before it. memberUnits is the part that is from members.
type claimSum struct {
	claim              protocol.UnitClaim
	units, memberUnits int64
}

// BeginStep must follow each event that can change which peers are reachable.
func (tree *Tree) BeginStep() { tree.step++ }

// invalidate must follow each change of the inbound demands, and of the units in flight.
func (claims *exclusiveClaims) invalidate() { claims.isValid = false }

// rangePeerClaims yields what the claims of reachable peers still lack.
func (pool *Pool) rangePeerClaims(yield func(pendingClaim) bool) {
	for index := range pool.inbound {
		demand := &pool.inbound[index]
		if len(demand.Claims) == 0 || !pool.tree.Peers.IsReachable(demand.peer) {
			continue
		}
		claims, coveredUnits := skipCoveredClaims(demand.Claims, pool.getInFlight(demand))
		for _, claim := range claims {
			if claim.Units, coveredUnits = claim.Units-coveredUnits, 0; !yield(pendingClaim{claim, demand}) {
				return
			}
		}
	}
}

func (pool *Pool) getExclusiveSums() []claimSum {
	cache := &pool.exclusiveClaims
	if !cache.mayExist || cache.isValid && cache.step == pool.tree.step {
		return cache.sums
	}
	cache.sums, cache.isValid, cache.step = cache.sums[:0], true, pool.tree.step
	if cache.mayExist = slices.ContainsFunc(pool.inbound, func(demand inboundDemand) bool { return sumExclusiveClaims(demand.Claims) > 0 }); !cache.mayExist {
		cache.sums = nil
		return nil
	}
	for claim := range pool.rangePeerClaims {
		if claim.IsExclusive && claim.isFromMember() {
			cache.sums = append(cache.sums, claimSum{claim.UnitClaim, claim.Units, claim.Units})
		} else if claim.IsExclusive {
			cache.sums = append(cache.sums, claimSum{claim.UnitClaim, claim.Units, 0})
		}
	}
	slices.SortFunc(cache.sums, func(left, right claimSum) int { return compareClaims(left.claim, right.claim) })
	for index := 1; index < len(cache.sums); index++ {
		sum, previous := &cache.sums[index], &cache.sums[index-1]
		sum.units, sum.memberUnits = min(sum.units+previous.units, protocol.MaxUnits), min(sum.memberUnits+previous.memberUnits, protocol.MaxUnits)
	}
	return cache.sums
}

// GetAvailableUnits returns the free units that the peers' exclusive claims leave to a request of this shard with rank. If its
// claim isExclusive too, it yields only to a broker's members: units that followed the first claim from site to site could be
// neither granted nor proven to be allocated.
func (pool *Pool) GetAvailableUnits(rank int64, isExclusive bool) int64 {
	units := pool.Account.GetFree()
	if units == 0 || !pool.exclusiveClaims.mayExist {
		return units
	}
	sums := pool.getExclusiveSums()
	precedingCount, _ := slices.BinarySearchFunc(sums, protocol.UnitClaim{Rank: rank, Home: pool.tree.Shard}, func(sum claimSum, own protocol.UnitClaim) int {
		return compareClaims(sum.claim, own)
	})
	switch {
	case precedingCount == 0:
		return units
	case isExclusive:
		return max(0, units-sums[precedingCount-1].memberUnits)
	default:
		return max(0, units-sums[precedingCount-1].units)
	}
}

// IsYielding reports whether free units will go to a peer's claim that precedes rank.
func (pool *Pool) IsYielding(rank int64) bool {
	for claim := range pool.rangePeerClaims {
		if compareClaims(claim.UnitClaim, protocol.UnitClaim{Rank: rank, Home: pool.tree.Shard}) < 0 {
			return true
		}
	}
	return false
}
