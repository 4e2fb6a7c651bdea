package workload

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// FollowUp is what a buyer does with a granted attempt.
type FollowUp uint8

// Follow-ups.
const (
	FollowUpNone FollowUp = iota
	FollowUpRelease
	FollowUpConfirm
	FollowUpAbandon // The hold is left to expire.
	FollowUpExchange
)

// maxExtraItems keeps an Attempt small and free of pointers.
const maxExtraItems = 3

// Attempt is one buy attempt, with all its random draws made.
type Attempt struct {
	// Sequence numbers the attempts of the whole workload in order of arrival.
	Sequence uint64
	Arrival  time.Duration
	Quantity int64
	// TTL is 0 unless the attempt asks for a hold.
	TTL time.Duration
	// DuplicateDelay runs from the arrival, and FollowUpDelay from the grant.
	DuplicateDelay, FollowUpDelay time.Duration
	Pool                          uint32
	extraPools                    [maxExtraItems]uint32
	extraPoolCount                uint8
	Stream                        uint16
	Site, DuplicateSite           uint8
	FollowUp                      FollowUp
	HasBareID, HasDuplicate       bool
	// HasParent says that the extra pools are the ancestors of Pool, which the request does not name.
	HasParent                bool
	ChoiceCount, minQuantity uint8
	// HasExtension extends the hold by its TTL after GetExtensionDelay.
	HasExtension bool
	// HasSeats is set if the ideal central counter grants the attempt.
	HasSeats bool
	// IsEarly is set if, in addition, each of its pools is then still under 80% allocated.
	IsEarly bool
}

// IsCart reports whether the attempt names more pools than Pool.
func (attempt *Attempt) IsCart() bool { return attempt.extraPoolCount > 0 && !attempt.HasParent }

// RangePools yields Pool, and then the other pools of a cart or the ancestors. The attempt needs Quantity units of each.
func (attempt *Attempt) RangePools(yield func(uint32) bool) {
	if yield(attempt.Pool) {
		slices.Values(attempt.extraPools[:attempt.extraPoolCount])(yield)
	}
}

// GetExtensionDelay returns the time from the grant: half of that to the follow-up or the expiry.
func (attempt *Attempt) GetExtensionDelay() time.Duration {
	if !attempt.HasExtension {
		return 0
	}
	if attempt.FollowUp == FollowUpAbandon {
		return attempt.TTL / 2
	}
	return min(attempt.FollowUpDelay, attempt.TTL) / 2
}

// addPool adds the pool of the given rank or else the next one that the attempt lacks, if the range has any.
func (attempt *Attempt) addPool(pools PoolRange, rank int) {
	for offset := range *pools.Count {
		if pool := uint32(pools.First + (rank+offset)%*pools.Count); pool != attempt.Pool && !slices.Contains(attempt.extraPools[:attempt.extraPoolCount], pool) {
			attempt.extraPools[attempt.extraPoolCount] = pool
			attempt.extraPoolCount++
			return
		}
	}
}

func (interval Range) draw(random *rand.Rand) Seconds {
	return interval[0] + (interval[1]-interval[0])*Seconds(random.Float64())
}

// distribution holds cumulative weights.
type distribution []float64

func newDistribution(weights []float64) distribution {
	cumulative := slices.Clone(weights)
	for index := 1; index < len(cumulative); index++ {
		cumulative[index] += cumulative[index-1]
	}
	return cumulative
}

func (cumulative distribution) getTotal() float64 { return cumulative[len(cumulative)-1] }

func (cumulative distribution) draw(random *rand.Rand) int {
	target := random.Float64() * cumulative.getTotal()
	return sort.Search(len(cumulative)-1, func(index int) bool { return cumulative[index] > target })
}

// streamGenerator draws the attempts of one stream.
type streamGenerator struct {
	poolSelector
	index                  uint16
	random                 *rand.Rand
	nextArrival            Seconds
	sites, quantityIndexes distribution
	quantities             []int64
	// listAncestors is nil if no pool has a parent.
	listAncestors func(pool uint32) []uint32
}

func (workload *Workload) newStreamGenerator(index int) *streamGenerator {
	stream := &workload.Streams[index]
	quantities, quantityWeights := stream.listQuantities()
	generator := &streamGenerator{
		poolSelector: workload.newPoolSelector(stream), index: uint16(index), nextArrival: stream.Start, quantities: quantities,
		random: rand.New(rand.NewPCG(uint64(workload.Seed), uint64(index))),
		sites:  newDistribution(stream.SiteWeights), quantityIndexes: newDistribution(quantityWeights),
	}
	if workload.hasParents() {
		generator.listAncestors = workload.ListAncestors
	}
	generator.drawNextArrival()
	return generator
}

func (generator *streamGenerator) drawNextArrival() {
	generator.nextArrival += Seconds(generator.random.ExpFloat64() / generator.Rate)
}

// drawAttempt draws the next attempt. It plans no duplicate, release or confirm after trafficEnd.
func (generator *streamGenerator) drawAttempt(trafficEnd time.Duration) Attempt {
	random := generator.random
	attempt := Attempt{
		Arrival:   generator.nextArrival.GetDuration(),
		Stream:    generator.index,
		Site:      uint8(generator.sites.draw(random)),
		Pool:      generator.drawPool(random, generator.nextArrival),
		Quantity:  generator.quantities[generator.quantityIndexes.draw(random)],
		HasBareID: random.Float64() < generator.ForeignIDFraction,
	}
	if random.Float64() < generator.DuplicateFraction {
		attempt.DuplicateDelay = generator.DuplicateDelay.draw(random).GetDuration()
		attempt.DuplicateSite = uint8(random.IntN(len(generator.sites)))
		attempt.HasDuplicate = attempt.Arrival+attempt.DuplicateDelay < trafficEnd
	}
	planFollowUp := func(followUp FollowUp, delays *Range) {
		if delay := delays.draw(random).GetDuration(); attempt.Arrival+delay < trafficEnd {
			attempt.FollowUp, attempt.FollowUpDelay = followUp, delay
		}
	}
	if random.Float64() < generator.HoldFraction {
		attempt.TTL, attempt.FollowUp = generator.HoldTTL.GetDuration().Round(time.Millisecond), FollowUpAbandon
	}
	if random.Float64() < generator.ReleaseFraction {
		planFollowUp(FollowUpRelease, generator.ReleaseDelay)
	} else if attempt.TTL > 0 && random.Float64() < generator.ConfirmFraction {
		planFollowUp(FollowUpConfirm, generator.ConfirmDelay)
	}
	generator.drawExtraPools(random, &attempt)
	attempt.HasExtension = attempt.TTL > 0 && generator.ExtendFraction > 0 && random.Float64() < generator.ExtendFraction
	attempt.HasExtension = attempt.HasExtension && attempt.Arrival+attempt.GetExtensionDelay() < trafficEnd
	generator.addOrderFields(&attempt, trafficEnd)
	generator.drawNextArrival()
	return attempt
}

// generateAttempts yields the attempts of all streams in order of arrival.
func (workload *Workload) generateAttempts() iter.Seq[Attempt] {
	return func(yield func(Attempt) bool) {
		generators := make([]*streamGenerator, len(workload.Streams))
		for index := range generators {
			generators[index] = workload.newStreamGenerator(index)
		}
		for sequence := uint64(0); ; sequence++ {
			var earliest *streamGenerator
			for _, generator := range generators {
				if generator.nextArrival < *generator.End && (earliest == nil || generator.nextArrival < earliest.nextArrival) {
					earliest = generator
				}
			}
			if earliest == nil {
				return
			}
			attempt := earliest.drawAttempt(workload.Duration.GetDuration())
			if attempt.Sequence = sequence; !yield(attempt) {
				return
			}
		}
	}
}
