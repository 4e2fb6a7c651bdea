package stream

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func selectElement[Element any](cluster *testCluster, elements ...Element) Element {
	return elements[cluster.random.IntN(len(elements))]
}

func (cluster *testCluster) drawMillis(choices ...time.Duration) time.Duration {
	return selectElement(cluster, choices...) * time.Millisecond
}

// changeLoad grants or returns a unit, or changes a query.
func (cluster *testCluster) changeLoad() {
	shard, poolIndex := selectElement(cluster, cluster.shards[:]...), cluster.random.IntN(poolCount)
	switch cluster.random.IntN(5) {
	case 0, 1:
		shard.leader.addToCount(poolIndex, 1)
	case 2, 3:
		shard.leader.startReturn(poolIndex)
	default:
		shard.setQuery(poolIndex, selectElement(cluster, listPeers(shard.index)...), cluster.random.IntN(3) > 0)
	}
}

func (cluster *testCluster) injectFault() {
	shard := selectElement(cluster, cluster.shards[:]...)
	peerIndex := selectElement(cluster, listPeers(shard.index)...)
	switch cluster.random.IntN(12) {
	case 0:
		cluster.routes[shard.index][peerIndex] = route{
			delay: cluster.drawMillis(0, 20, 120), jitter: cluster.drawMillis(0, 30, 300, 2000),
			lossRate: selectElement(cluster, 0, 0.1, 0.5, 1), duplicationRate: selectElement(cluster, 0, 0.4),
		}
	case 1:
		cluster.setRoutes(shard.index, peerIndex, cutRoute)
	case 2, 3, 4:
		cluster.setRoutes(shard.index, peerIndex, route{delay: cluster.drawMillis(0, 0, 20)})
	case 5:
		shard.electLeader(cluster.random.IntN(3))
		shard.leader.hasSlowClock, shard.deposedShare = selectElement(cluster, false, true), selectElement(cluster, 0, 0.5, 1)
	case 6:
		shard.announcedTerm, shard.deposedShare = shard.term, 0
	case 7:
		shard.commitDelay = cluster.drawMillis(0, 0, 20, 80, 400)
	case 8:
		shard.leader.resumesAt = cluster.now + cluster.drawMillis(100, 600, 2000)
	case 9:
		shard.suspects[peerIndex] = selectElement(cluster, false, false, true)
	case 10:
		for poolIndex := range poolCount {
			shard.setQuery(poolIndex, peerIndex, false)
		}
	default:
		cluster.setAllQueries(true)
	}
}

// endFaults leaves the detectors without news, so that only the streams reveal a new term.
func (cluster *testCluster) endFaults() {
	cluster.routes = [shardCount][shardCount]route{}
	for _, shard := range cluster.shards {
		shard.deposed, shard.commitDelay, shard.suspects = nil, 0, [shardCount]bool{}
	}
}

func TestFloorsStayTrueUnderFaultsAndConvergeAfterThem(t *testing.T) {
	t.Parallel()
	propertytest.Check(t, func(t *rapid.T) {
		cluster := newLeasedCluster(t, rapid.Uint64().Draw(t, "seed"))
		cluster.hasLargeRecords = cluster.random.IntN(8) == 0
		loadPeriod, faultPeriod := selectElement(cluster, 2, 10, 60), selectElement(cluster, 8, 30, 100)
		for range rapid.IntRange(1, 200).Draw(t, "roundCount") * 20 {
			if cluster.random.IntN(loadPeriod) == 0 {
				cluster.changeLoad()
			}
			if cluster.random.IntN(faultPeriod) == 0 {
				cluster.injectFault()
			}
			cluster.runStep()
		}

		cluster.endFaults()
		if rapid.Bool().Draw(t, "hasFinalQueries") {
			cluster.setAllQueries(true)
			cluster.runUntil("exact floors", 5*time.Second, cluster.holdsExactFloors)
		}
		cluster.setAllQueries(false)
		cluster.runUntil("silence", 8*time.Second, cluster.isSilent)
	})
}
