package workload

import (
	"iter"
	"math/rand/v2"
)

// GenerateReads yields a part's availability reads of one stream, each as an Attempt with only a sequence number,
// an arrival, a site and a pool. They are drawn apart from the attempts, which are thus the same without them.
func (workload *Workload) GenerateReads(streamIndex int, part Part) iter.Seq[Attempt] {
	return func(yield func(Attempt) bool) {
		stream := &workload.Streams[streamIndex]
		if stream.ReadsPerAttempt == 0 {
			return
		}
		random := rand.New(rand.NewPCG(uint64(workload.Seed), uint64(maxStreamCount+streamIndex)))
		sites, pools := newDistribution(stream.SiteWeights), workload.newPoolSelector(stream)
		for sequence, arrival := uint64(0), stream.Start; ; sequence++ {
			arrival += Seconds(random.ExpFloat64() / (stream.Rate * stream.ReadsPerAttempt))
			read := Attempt{Sequence: sequence, Arrival: arrival.GetDuration(), Site: uint8(sites.draw(random)), Pool: pools.drawPool(random, arrival)}
			if arrival >= *stream.End || part.Includes(int(read.Site), sequence) && !yield(read) {
				return
			}
		}
	}
}
