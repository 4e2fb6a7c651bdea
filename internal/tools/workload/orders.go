package workload

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Parents, choices and exchanges. The pools of a choice or an exchange are consecutive ones of one group, so they have the same ancestors.

// maxMinQuantity keeps an Attempt small.
const maxMinQuantity = 255

// findGroup takes the index of a pool among those of all shows, and also returns that of its show's first.
func (workload *Workload) findGroup(pool uint32) (_ *PoolGroup, showStart uint32) {
	showPoolCount := 0
	for _, group := range workload.Pools {
		showPoolCount += group.Count
	}
	offset, index := int(pool)%showPoolCount, 0
	for showStart = pool - uint32(offset); offset >= workload.Pools[index].Count; index++ {
		offset -= workload.Pools[index].Count
	}
	return &workload.Pools[index], showStart
}

// ListAncestors returns a pool's parent, and then that of the parent.
func (workload *Workload) ListAncestors(pool uint32) (ancestors []uint32) {
	for group, showStart := workload.findGroup(pool); group.Parent != nil; group, _ = workload.findGroup(pool) {
		pool = showStart + uint32(*group.Parent)
		ancestors = append(ancestors, pool)
	}
	return ancestors
}

func (workload *Workload) hasParents() bool {
	return slices.ContainsFunc(workload.Pools, func(group PoolGroup) bool { return group.Parent != nil })
}

func (stream *Stream) validateOrders(field validator, workload *Workload) {
	requireBetween(field, "any_of", stream.AnyOf, 0, protocol.MaxChoices)
	requireBetween(field, "min_quantity", stream.MinQuantity, 0, maxMinQuantity)
	requireBetween(field, "exchange_fraction", stream.ExchangeFraction, 0, 1)
	isChoice, span := stream.AnyOf+stream.MinQuantity > 0, max(stream.AnyOf, 1)
	if stream.ExchangeFraction > 0 {
		span = 2
		field.require(!isChoice, "exchange_fraction", stream.ExchangeFraction, "excludes any_of and min_quantity")
	}
	if len(*field.errors) > 0 {
		return
	}
	if len(stream.ExtraItems) > 0 {
		field.require(!isChoice && span == 1 && !workload.hasParents(), "extra_items", "[...]", "excludes any_of, min_quantity, exchange_fraction and parents")
	} else if isChoice || span > 1 {
		lastPool := stream.Pools.First + *stream.Pools.Count + span - 2
		first, _ := workload.findGroup(uint32(stream.Pools.First))
		last, showStart := workload.findGroup(uint32(lastPool))
		field.require(first == last && showStart == 0 && first.OpensAt == 0, "pools", "{...}",
			"must lie in one group without opens_at_s, together with the following pools that any_of or exchange_fraction uses")
	}
}

// IsChoice reports whether the attempt takes one of ChoiceCount pools from Pool on, and at least MinQuantity units.
func (attempt *Attempt) IsChoice() bool { return attempt.ChoiceCount > 0 }

// GetMinQuantity returns the fewest units that the attempt accepts.
func (attempt *Attempt) GetMinQuantity() int64 {
	if attempt.minQuantity == 0 {
		return attempt.Quantity
	}
	return min(int64(attempt.minQuantity), attempt.Quantity)
}

// GetExchangePool returns the pool to which FollowUpExchange moves all units.
func (attempt *Attempt) GetExchangePool() uint32 { return attempt.Pool + 1 }

// Resolve returns the attempt that a choice has become.
func (attempt *Attempt) Resolve(pool uint32, quantity int64) Attempt {
	resolved := *attempt
	resolved.Pool, resolved.Quantity, resolved.ChoiceCount, resolved.minQuantity = pool, quantity, 0, 0
	return resolved
}

// resolveIdeally takes the first pool with the most free units, or leaves the attempt to be refused.
func (attempt *Attempt) resolveIdeally(free []int64) Attempt {
	best, maxUnits := attempt.Resolve(attempt.Pool, attempt.GetMinQuantity()), attempt.Quantity
	for _, ancestor := range attempt.extraPools[:attempt.extraPoolCount] {
		maxUnits = min(maxUnits, free[ancestor])
	}
	bestUnits := best.Quantity - 1
	for offset := range uint32(attempt.ChoiceCount) {
		if units := min(maxUnits, free[attempt.Pool+offset]); units > bestUnits {
			best, bestUnits = attempt.Resolve(attempt.Pool+offset, units), units
		}
	}
	return best
}

// addOrderFields follows every other draw.
func (generator *streamGenerator) addOrderFields(attempt *Attempt, trafficEnd time.Duration) {
	if generator.listAncestors != nil {
		attempt.extraPoolCount = uint8(copy(attempt.extraPools[:], generator.listAncestors(attempt.Pool)))
		attempt.HasParent = attempt.extraPoolCount > 0
	}
	if generator.AnyOf+generator.MinQuantity > 0 {
		attempt.ChoiceCount, attempt.minQuantity = uint8(max(generator.AnyOf, 1)), uint8(generator.MinQuantity)
	}
	if generator.ExchangeFraction > 0 && attempt.FollowUp == FollowUpNone && attempt.TTL == 0 && generator.random.Float64() < generator.ExchangeFraction {
		if delay := generator.ReleaseDelay.draw(generator.random).GetDuration(); attempt.Arrival+delay < trafficEnd {
			attempt.FollowUp, attempt.FollowUpDelay = FollowUpExchange, delay
		}
	}
}
