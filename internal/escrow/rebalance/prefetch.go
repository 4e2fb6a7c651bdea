package rebalance

import "time"

// The reasons for these values are in journal/stream-core.md.
const (
	halfLife = 250 * time.Millisecond
	// MinStock is the free units below which even a quiet shard asks for more.
	MinStock = 8
	// memberStockDivisor reflects that a refill inside a site takes a commit, and no long round trip.
	memberStockDivisor = 8
	// baseWeight keeps a few recent units from deciding a division.
	baseWeight = 32
)

// Activity is the units that a shard was recently asked for, halved every halfLife. Its zero value is 0.
type Activity struct {
	units     int64
	decayedAt time.Duration
}

// GetUnits returns the decayed sum.
func (activity *Activity) GetUnits(now time.Duration) int64 {
	if elapsed := now - activity.decayedAt; elapsed >= halfLife {
		periodCount := elapsed / halfLife
		activity.units, activity.decayedAt = activity.units>>min(periodCount, 63), activity.decayedAt+periodCount*halfLife
	}
	return activity.units
}

// AddUnits counts units that are requested now.
func (activity *Activity) AddUnits(now time.Duration, units int64) {
	const maxUnits = 1 << 53
	activity.units = min(activity.GetUnits(now)+units, maxUnits)
}

// LimitDemand returns the part of a request's units that counts as demand. One huge request says nothing about the next second.
func LimitDemand(units, createdLimit int64) int64 {
	return min(units, max(SmallQuantity, createdLimit/256))
}

// GetTargetStock returns the free units below which a shard prefetches.
func GetTargetStock(recentUnits int64, isBroker bool) int64 {
	if isBroker {
		return MinStock + recentUnits
	}
	return MinStock + recentUnits/memberStockDivisor
}

// Stock is one end of a prefetch.
type Stock struct{ FreeUnits, RecentUnits int64 }

// GetFairUnits returns the donation that makes donor and requester run out together. It is negative if the requester has more.
func GetFairUnits(donor, requester Stock) int64 {
	donorWeight, requesterWeight := float64(donor.RecentUnits+baseWeight), float64(requester.RecentUnits+baseWeight)
	return int64((float64(donor.FreeUnits)*requesterWeight - float64(requester.FreeUnits)*donorWeight) / (donorWeight + requesterWeight))
}

// GetDonation returns what a member that its broker asks gives for requestedUnits.
func GetDonation(requestedUnits int64, donor, requester Stock) int64 {
	fairUnits := GetFairUnits(donor, requester)
	return min(max(requestedUnits, fairUnits/4), fairUnits)
}

// GetRefill returns what a broker gives one of memberCount members. Refills shrink with its units, so that the last ones are not scattered.
func GetRefill(requestedUnits, brokerUnits int64, memberCount int) int64 {
	return min(max(requestedUnits, brokerUnits/int64(2*max(memberCount, 3)+2)), brokerUnits/4)
}
