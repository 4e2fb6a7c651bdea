// Package affinity chooses the shard of a pool's new id, so that its request arrives where the pool's rights are.
// Every choice gives a correct response. See journal/pool-affinity.md.
package affinity

import (
	"math"
	"strings"
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// CandidateCount is the number of shards that compete for one id. At width 1 they are the broker and its fallbacks.
	CandidateCount = 3
	// MaxCandidateCount bounds the search for a reachable shard. So many failures mean that the site is down.
	MaxCandidateCount = 8
	// WidthHalfLife is the time after which a width that was not renewed is halved.
	WidthHalfLife = 2 * time.Second
	// UnreachableLatency is the least latency of a shard that is known to be failing.
	UnreachableLatency = time.Hour
	// A shard beyond the width may have to fetch rights. It is selected only if the best one within the width takes
	// fallbackFactor times as long, and fallbackMargin more.
	fallbackFactor = 2
	fallbackMargin = 5 * time.Millisecond
)

// Selector holds the widths of one site's busy pools. It is safe for concurrent use, and its zero value is ready.
type Selector struct {
	// hints maps a pool name to its widthHint.
	hints sync.Map
}

type widthHint struct {
	width      int
	receivedAt time.Duration
}

func (hint widthHint) getWidth(now time.Duration) int {
	return max(hint.width>>max((now-hint.receivedAt)/WidthHalfLife, 0), 1)
}

func (selector *Selector) findHint(pool string) (hint widthHint, found bool) {
	stored, _ := selector.hints.Load(pool)
	hint, found = stored.(widthHint)
	return hint, found
}

// RecordWidth adopts the width in a result from the selector's site. Several shards report one, and the largest applies.
func (selector *Selector) RecordWidth(now time.Duration, pool string, width int) {
	if width <= 1 {
		return
	}
	hint, found := selector.findHint(pool)
	if width < hint.getWidth(now) || width == hint.width && now-hint.receivedAt < WidthHalfLife/8 {
		return
	}
	if !found {
		for name, stored := range selector.hints.Range {
			if stored.(widthHint).getWidth(now) == 1 {
				selector.hints.Delete(name)
			}
		}
	}
	selector.hints.Store(strings.Clone(pool), widthHint{min(width, math.MaxUint16), now})
}

// SelectShard returns the fastest of a few shards within the pool's width, or a later one in the pool's order
// while those are stalled. randomValue must be uniformly distributed.
func (selector *Selector) SelectShard(now time.Duration, cluster *topology.Cluster, siteIndex int, pool string, randomValue uint32,
	estimateLatency func(shard topology.ShardID, isFallback bool) time.Duration,
) topology.ShardID {
	hint, _ := selector.findHint(pool)
	broker, shardCount := cluster.GetBroker(pool, siteIndex), cluster.Sites[siteIndex].ShardCount
	width := min(hint.getWidth(now), shardCount)
	best, bestLatency, firstRank := broker, time.Duration(math.MaxInt64), int(randomValue%uint32(width))
	for offset := range min(MaxCandidateCount, shardCount) {
		if offset >= CandidateCount && bestLatency < UnreachableLatency {
			break
		}
		rank, isFallback := offset, offset >= width
		if !isFallback {
			rank = (firstRank + offset) % width
		}
		shard := cluster.GetRankedShard(broker, rank)
		if latency := estimateLatency(shard, isFallback); latency < bestLatency && (!isFallback || fallbackFactor*latency+fallbackMargin < bestLatency) {
			best, bestLatency = shard, latency
		}
	}
	return best
}
