package broker

import (
	"math"
	"time"
)

// "Ranks" in spec/priority.md.

const (
	// EpochMillis covers an invalidation, the transfers of its units, and the floors that follow their grants.
	EpochMillis = 750
	// LastRank is the rank of a request without a claim.
	LastRank = math.MaxInt64
	// A rank is an epoch, followed by the position of a site in siteBitCount bits.
	siteBitCount = 16
)

// rankClock follows the wall clock, but never goes back, and is never behind the epoch of a claim that the shard has seen.
// A slow wall clock thus cannot put a shard's new requests first for ever.
type rankClock struct {
	// offsetMillis is added to the monotonic time.
	offsetMillis int64
}

// advanceTo returns the clock's time, which is at least minMillis.
func (clock *rankClock) advanceTo(now time.Duration, minMillis int64) int64 {
	clock.offsetMillis = max(clock.offsetMillis, minMillis-now.Milliseconds())
	return now.Milliseconds() + clock.offsetMillis
}

func (clock *rankClock) observeRank(now time.Duration, rank int64) {
	clock.advanceTo(now, rank>>siteBitCount*EpochMillis)
}

// TakeRank returns the rank of a request that starts to wait. Ranks are ordered by epoch and then by site, so that the
// last units of all pools meet in one site. Each epoch has another first site.
func (tree *Tree) TakeRank(now time.Duration, wallMillis int64) int64 {
	epoch := tree.clock.advanceTo(now, wallMillis) / EpochMillis
	return epoch<<siteBitCount + (epoch+int64(tree.GetSiteIndex()))%int64(len(tree.Cluster.Sites))
}
