package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
)

// ShowRange selects the shows of a stream. The show of rank r has the weight r^-Zipf.
type ShowRange struct {
	First int     `json:"first"`
	Count *int    `json:"count"`
	Zipf  float64 `json:"zipf"`
	// IsSequential gives each show all of the stream's attempts for an equal part of its time.
	IsSequential bool `json:"sequential"`
}

// validate also fills in the default count.
func (shows *ShowRange) validate(field validator, showCount int) {
	shows.Count = cmp.Or(shows.Count, new(showCount-shows.First))
	(&PoolRange{First: shows.First, Count: shows.Count, Zipf: shows.Zipf}).validate(field, showCount)
	field.require(!shows.IsSequential || shows.Zipf == 0, "zipf", shows.Zipf, "does not apply to sequential=true")
}

func (workload *Workload) scaleShows(factor float64) {
	scaleCount := func(count int) int { return int(math.Round(float64(count) * factor)) }
	workload.ShowCount = max(scaleCount(workload.ShowCount), 1)
	for index := range workload.Streams {
		shows := workload.Streams[index].Shows
		shows.First = min(scaleCount(shows.First), workload.ShowCount-1)
		shows.Count = new(min(max(scaleCount(*shows.Count), 1), workload.ShowCount-shows.First))
	}
}

// poolSelector draws the pools of one stream.
type poolSelector struct {
	*Stream
	showPoolCount int
	shows, pools  distribution
	extraPools    []distribution
}

func (workload *Workload) newPoolSelector(stream *Stream) poolSelector {
	limits := workload.ListLimits()
	selector := poolSelector{Stream: stream, showPoolCount: len(limits) / max(workload.ShowCount, 1), pools: stream.Pools.newRankDistribution(limits)}
	if stream.Shows != nil {
		selector.shows = PoolRange{Count: stream.Shows.Count, Zipf: stream.Shows.Zipf}.newRankDistribution(nil)
	}
	for _, pools := range stream.ExtraItems {
		selector.extraPools = append(selector.extraPools, pools.newRankDistribution(limits))
	}
	return selector
}

func (pools PoolRange) newRankDistribution(limits []int64) distribution {
	weights := make([]float64, *pools.Count)
	for rank := range weights {
		if weights[rank] = math.Pow(float64(rank+1), -pools.Zipf); pools.IsByLimit {
			weights[rank] *= float64(limits[pools.First+rank])
		}
	}
	return newDistribution(weights)
}

// drawPool returns the index, among all shows' pools, of the first pool of an attempt or a read.
func (selector *poolSelector) drawPool(random *rand.Rand, arrival Seconds) uint32 {
	showIndex := 0
	if shows := selector.Shows; shows != nil && shows.IsSequential {
		showIndex = shows.First + min(int(Seconds(*shows.Count)*(arrival-selector.Start)/(*selector.End-selector.Start)), *shows.Count-1)
	} else if shows != nil {
		showIndex = shows.First + selector.shows.draw(random)
	}
	return uint32(showIndex*selector.showPoolCount + selector.Pools.First + selector.pools.draw(random))
}

// drawExtraPools completes a cart with pools of the same show.
func (selector *poolSelector) drawExtraPools(random *rand.Rand, attempt *Attempt) {
	for index, ranks := range selector.extraPools {
		pools := selector.ExtraItems[index]
		pools.First += int(attempt.Pool) - int(attempt.Pool)%selector.showPoolCount
		attempt.addPool(pools, ranks.draw(random))
	}
}
