package workload

import (
	"iter"
	"math/rand/v2"
)

// ListReadRates returns the reads per second that a part sends for one stream, by site.
func (workload *Workload) ListReadRates(streamIndex int, part Part) []float64 {
	stream := &workload.Streams[streamIndex]
	rates, totalWeight := make([]float64, len(stream.SiteWeights)), newDistribution(stream.SiteWeights).getTotal()
	for site, weight := range stream.SiteWeights {
		if part.Includes(site, uint64(part.Index)) {
			rates[site] = stream.Rate * stream.ReadsPerAttempt * weight / totalWeight / float64(part.Count)
		}
	}
	return rates
}

// GenerateReads yields a part's availability reads of one stream, each as an Attempt with only a sequence number,
// an arrival, a site and a pool. They are drawn apart from the attempts, which are thus the same without them. Each part
// is a Poisson process of its own, so that none draws the reads of the others.
func (workload *Workload) GenerateReads(streamIndex int, part Part) iter.Seq[Attempt] {
	return func(yield func(Attempt) bool) {
		stream, sites := &workload.Streams[streamIndex], newDistribution(workload.ListReadRates(streamIndex, part))
		if sites.getTotal() == 0 {
			return
		}
		random := rand.New(rand.NewPCG(uint64(workload.Seed), uint64(maxStreamCount+streamIndex)|uint64(part.Site+1)<<16|uint64(part.Index)<<32))
		pools := workload.newPoolSelector(stream)
		for sequence, arrival := uint64(0), stream.Start; ; sequence++ {
			if arrival += Seconds(random.ExpFloat64() / sites.getTotal()); arrival >= *stream.End {
				return
			}
			if !yield(Attempt{Sequence: sequence, Arrival: arrival.GetDuration(), Site: uint8(sites.draw(random)), Pool: pools.drawPool(random, arrival)}) {
				return
			}
		}
	}
}
