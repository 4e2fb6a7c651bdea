package broker

import (
	"math"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/affinity"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The reasons for these values are in journal/pool-affinity.md.
const (
	// attemptRatePerShard is the attempts per second of one pool that one shard should take.
	attemptRatePerShard = 800
	// A sample ends after a number of attempts and not after a time, so a surge is measured within milliseconds.
	widthSampleSize = 64
	// minWidthSampleDuration bounds the rate that one batch of requests can show.
	minWidthSampleDuration = 4 * time.Millisecond
	// widthAdoptionDelay is the time after which the clients of a busy pool have received a new width.
	widthAdoptionDelay = 50 * time.Millisecond
)

// widthEstimator computes how many shards of a site should take a pool's new ids. The broker receives one in width of
// the site's attempts, so its own rate is enough. Only routing depends on the result.
type widthEstimator struct {
	// site is nil unless the shard is the pool's broker, or a fallback that takes its ids while that is stalled.
	site  *topology.Site
	width int
	// adoptedWidth is the width that clients are known to use. Scaling a sample by a newer one would count the
	// same surge again.
	adoptedWidth int
	widenedAt    time.Duration
	// renewedAt is when a sample last needed more than half of width.
	renewedAt time.Duration

	sampleStartedAt time.Duration
	sampleCount     int
}

func newWidthEstimator(cluster *topology.Cluster, shard topology.ShardID, pool string) widthEstimator {
	for rank := range affinity.CandidateCount {
		if cluster.GetPoolShard(pool, shard.GetSiteIndex(), rank) == shard {
			return widthEstimator{site: &cluster.Sites[shard.GetSiteIndex()], width: 1, adoptedWidth: 1}
		}
	}
	return widthEstimator{}
}

func (estimator *widthEstimator) recordAttempt(now time.Duration) {
	if estimator.site == nil {
		return
	}
	if estimator.sampleCount++; estimator.sampleCount < widthSampleSize {
		return
	}
	estimator.decayWidth(now)
	if estimator.sampleStartedAt >= estimator.widenedAt+widthAdoptionDelay {
		estimator.adoptedWidth = estimator.width
	}
	ownRate := widthSampleSize / max(now-estimator.sampleStartedAt, minWidthSampleDuration).Seconds()
	estimator.sampleStartedAt, estimator.sampleCount = now, 0

	// Each shard beyond the brokers costs every client a connection, so there one step at most doubles the width.
	maxWidth := min(max(estimator.site.GetBrokerCount(), 2*estimator.adoptedWidth), estimator.site.ShardCount)
	requiredWidth := min(int(math.Ceil(ownRate*float64(estimator.adoptedWidth)/attemptRatePerShard)), maxWidth)
	if requiredWidth > estimator.width/2 {
		estimator.renewedAt = now
	}
	if requiredWidth > estimator.width {
		estimator.width, estimator.widenedAt = requiredWidth, now
	}
}

func (estimator *widthEstimator) decayWidth(now time.Duration) {
	if halvingCount := (now - estimator.renewedAt) / affinity.WidthHalfLife; halvingCount > 0 {
		estimator.renewedAt = now - (now-estimator.renewedAt)%affinity.WidthHalfLife
		estimator.width = max(estimator.width>>halvingCount, 1)
		estimator.adoptedWidth = min(estimator.adoptedWidth, estimator.width)
	}
}

// getHint returns the width, or 0 instead of the default of 1.
func (estimator *widthEstimator) getHint(now time.Duration) uint16 {
	if estimator.decayWidth(now); estimator.width <= 1 {
		return 0
	}
	return uint16(estimator.width)
}
