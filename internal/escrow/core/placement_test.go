package core

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/escrow/placement"
	"github.com/escrowd/escrowd/internal/testing/escrowtest"
)

// newPlacementPool returns a broker's pool without links.
func newPlacementPool() *Pool {
	shard := escrowtest.NewShard(escrowtest.GetShardID(1, 0), 1<<30)
	core := &Core{Config: Config{Cluster: shard.Cluster, Shard: shard.ID, Detector: shard}}
	return core.NewPool(escrowtest.PoolName, shard.Account, nil)
}

func TestPlacementStateStartsWithTheDemandForARound(t *testing.T) {
	pool := newPlacementPool()
	for range placement.MinRoundUnits - 1 {
		pool.recordDemand(1)
	}
	if pool.placer != nil {
		t.Fatalf("the pool has a placer below MinRoundUnits=%d", placement.MinRoundUnits)
	}
	pool.recordDemand(1)
	if units := pool.placer.GetNewDemand(0); units != placement.MinRoundUnits {
		t.Errorf("newDemand=%v, expected %d", units, placement.MinRoundUnits)
	}
}

// BenchmarkRecordDemand measures what placement adds to a grant of a busy pool.
func BenchmarkRecordDemand(b *testing.B) {
	pool := newPlacementPool()
	for b.Loop() {
		pool.core.now += time.Microsecond
		pool.recordDemand(2)
	}
}
