package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// clientPopulation describes the clients of each site. Each makes its ids at one shard of its subset, and draws
// that again after a mean time of switchInterval. The subsets are adjacent, from firstOffset after the pool's broker on.
type clientPopulation struct {
	clientCount, subsetSize, firstOffset int
	switchInterval                       time.Duration
}

func (population clientPopulation) makeIDs(scenario *scenario) func(siteIndex int) string {
	type selection struct {
		offset    int
		expiresAt time.Duration
	}
	random, cluster, selections := scenario.GetRandom(), scenario.GetCluster(), map[[2]int]selection{}
	return func(siteIndex int) string {
		clientIndex := random.IntN(population.clientCount)
		key := [2]int{siteIndex, clientIndex}
		if now := scenario.GetTime(); now >= selections[key].expiresAt {
			offset := population.firstOffset + clientIndex*population.subsetSize + random.IntN(population.subsetSize)
			selections[key] = selection{offset, now + drawExponential(random, population.switchInterval)}
		}
		index := (cluster.GetBroker(showPool, siteIndex).GetIndex() + selections[key].offset) % cluster.Sites[siteIndex].ShardCount
		return scenario.MakeShardID(topology.MakeShardID(siteIndex, index))
	}
}

// A request that waits for units from an idle shard, through the broker, takes about 5 ms.
func TestRightsFollowConcentratedIDs(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const maxWait = 3800 * time.Microsecond
	for _, sale := range []onSale{
		{name: "hot site", shardsPerSite: 20, limit: 10000, rates: []float64{2000, 0, 0}, duration: 2500 * time.Millisecond},
		{name: "even demand", shardsPerSite: 20, limit: 10000, rates: []float64{600, 600, 600}, duration: 2500 * time.Millisecond},
	} {
		for name, population := range map[string]clientPopulation{
			"one shard":  {clientCount: 1, subsetSize: 1, firstOffset: 1, switchInterval: time.Second},
			"one client": {clientCount: 1, subsetSize: 4, firstOffset: 1, switchInterval: 300 * time.Millisecond},
		} {
			t.Run(sale.name+"/"+name, func(t *testing.T) {
				t.Parallel()
				wait := getWaitQuantile(measureOnSale(t, 0, sale, population.makeIDs).withUnits, 0.95)
				if t.Logf("p95=%v", wait); wait > maxWait {
					t.Errorf("expected at most %v", maxWait)
				}
			})
		}
	}
}
