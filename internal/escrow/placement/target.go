package placement

import (
	"math"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/escrow/rate"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
)

// The reasons for these values are in journal/placement.md.
const (
	// reserveFraction is the part of an equal share of the free units that a site keeps without any demand.
	reserveFraction = 0.1
	// Demand of a lower mean age than this may be a burst that moves on, so it leaves the other sites a larger reserve.
	sustainedDemandAge = 3500 * time.Millisecond
	// Even a burst may take this multiple of what it has asked for so far, or a sale of seconds would end before it is placed.
	continuationFactor = 1.5
	// The prior counts as much as a demand for this fraction of the free units.
	priorFraction = 1.0 / 128
	// noiseUnits is the variance of a site's demand per requested unit.
	noiseUnits = 4
	// minSampleUnits is the demand of all sites that suffices to compare them.
	minSampleUnits = 256
)

// siteShare is one site's row in a placement round.
type siteShare struct {
	siteIndex                           int
	freeUnits, demandUnits, targetUnits float64
	// olderDemandUnits is what demandUnits has lost by its decay.
	olderDemandUnits float64
	// placedUnits is the part of targetUnits that the weights of the pool's descendants determine.
	placedUnits float64
}

func makeSiteShare(now time.Duration, siteIndex int, freeUnits int64, demand *rate.History) siteShare {
	demandUnits := demand.GetUnits(now)
	return siteShare{siteIndex: siteIndex, freeUnits: float64(freeUnits), demandUnits: demandUnits, olderDemandUnits: max(0, demand.GetTotalUnits()-demandUnits)}
}

// siteShares has the sites that take part in a round. The first is the broker's own.
type siteShares []siteShare

func (shares siteShares) sumFreeUnits() (units float64) {
	for _, share := range shares {
		units += share.freeUnits
	}
	return units
}

// sumUnplacedUnits returns the free units beyond the placedUnits.
func (shares siteShares) sumUnplacedUnits() (units float64) {
	for _, share := range shares {
		units += share.freeUnits - share.placedUnits
	}
	return max(0, units)
}

// divideUnits sets the targets to parts of the unplaced units, in proportion to getWeight. If every weight is 0, no unit moves.
func (shares siteShares) divideUnits(getWeight func(siteShare) float64) {
	totalUnits, totalWeight := shares.sumUnplacedUnits(), 0.0
	for _, share := range shares {
		totalWeight += getWeight(share)
	}
	for index, share := range shares {
		if shares[index].targetUnits = share.freeUnits - share.placedUnits; totalWeight > 0 {
			shares[index].targetUnits = totalUnits * getWeight(share) / totalWeight
		}
	}
}

func (shares siteShares) setTargetsByWeight(weights []int64) {
	shares.divideUnits(func(share siteShare) float64 { return float64(rebalance.GetSiteWeight(weights, share.siteIndex)) })
}

// addOlderDemand fills the sample of a slow sale up to minSampleUnits. Its recent demand alone would count as noise.
func (shares siteShares) addOlderDemand() {
	lackingUnits, olderUnits := float64(minSampleUnits), 0.0
	for _, share := range shares {
		lackingUnits, olderUnits = lackingUnits-share.demandUnits, olderUnits+share.olderDemandUnits
	}
	if lackingUnits > 0 {
		for index, share := range shares {
			shares[index].demandUnits += share.olderDemandUnits * lackingUnits / max(lackingUnits, olderUnits)
		}
	}
}

// setTargetsByDemand takes the current distribution as its prior, which preserves a creation's weights until demand
// contradicts them. One standard deviation in the other sites' favour keeps noise from moving units. With hasEqualPrior, the prior
// is priorWeights instead, which are equal if empty.
func (shares siteShares) setTargetsByDemand(hasEqualPrior bool, priorWeights []int64) {
	unplacedUnits, totalWeight := shares.sumUnplacedUnits(), 0.0
	for _, share := range shares {
		totalWeight += float64(rebalance.GetSiteWeight(priorWeights, share.siteIndex))
	}
	equalShare := unplacedUnits / float64(len(shares))
	getPriorUnits := func(share siteShare) float64 {
		return unplacedUnits * float64(rebalance.GetSiteWeight(priorWeights, share.siteIndex)) / max(1, totalWeight)
	}
	// Demand that would not have started a first round does not override a creation's weights.
	ignoresDemand := len(priorWeights) > 0 && !slices.ContainsFunc(shares, func(share siteShare) bool {
		return share.demandUnits >= max(MinRoundUnits, firstRoundFraction*getPriorUnits(share))
	})
	shares.divideUnits(func(share siteShare) float64 {
		if hasEqualPrior && ignoresDemand {
			return getPriorUnits(share)
		}
		if hasEqualPrior {
			return share.demandUnits + priorFraction*getPriorUnits(share)
		}
		deviation := math.Sqrt(noiseUnits * (share.demandUnits + noiseUnits))
		if share.siteIndex == shares[0].siteIndex {
			deviation = -deviation
		}
		return max(0, share.demandUnits+deviation) + priorFraction*max(0, share.freeUnits-share.placedUnits)
	})
	// The sites above the reserve pay for those below it, in proportion to their excess.
	reserve, excess := min(equalShare, reserveFraction*(shares.sumFreeUnits()/float64(len(shares)))), 0.0
	for _, share := range shares {
		excess += max(0, share.targetUnits-reserve)
	}
	for index, share := range shares {
		if excess > 0 {
			shares[index].targetUnits = reserve + max(0, share.targetUnits-reserve)/excess*(equalShare-reserve)*float64(len(shares))
		}
		shares[index].targetUnits += share.placedUnits
	}
}

// limitBurst raises the other sites' targets towards an equal share while the own site's demand is recent.
func (shares siteShares) limitBurst(demandAge time.Duration) {
	maturity := min(1, float64(demandAge+1)/float64(sustainedDemandAge+1))
	reserve := (1 - maturity*maturity) * shares.sumFreeUnits() / float64(len(shares))
	reserve = min(reserve, (shares.sumFreeUnits()-continuationFactor*shares[0].demandUnits)/float64(max(1, len(shares)-1)))
	for index := 1; index < len(shares); index++ {
		retained := max(0, min(reserve, shares[index].freeUnits)-shares[index].targetUnits)
		shares[index].targetUnits += retained
		shares[0].targetUnits -= retained
	}
}

// hasDeficit ignores a deficit that is not worth a transfer.
func (share siteShare) hasDeficit() bool {
	return share.targetUnits-share.freeUnits >= max(1, share.targetUnits/64)
}

func (share siteShare) getSurplus() float64 { return max(0, share.freeUnits-share.targetUnits) }

// getRequestedUnits divides the own site's deficit among the donors by their surpluses, so that the concurrent
// requests of several sites add up to each surplus.
func (shares siteShares) getRequestedUnits(donor siteShare) int64 {
	if !shares[0].hasDeficit() || donor.getSurplus() == 0 {
		return 0
	}
	var totalSurplus float64
	for _, share := range shares {
		totalSurplus += share.getSurplus()
	}
	return rebalance.RoundUnits(math.Ceil((shares[0].targetUnits - shares[0].freeUnits) * donor.getSurplus() / totalSurplus))
}
