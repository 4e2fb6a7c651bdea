package broker

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/escrowtest"
)

// measureTargetPercent returns the target of the first of two sites, after a round that follows recordDemand.
func measureTargetPercent(t *testing.T, now time.Duration, recordDemand func(first, second *Pool)) int64 {
	t.Helper()
	const siteUnits = 500
	ids := []topology.ShardID{escrowtest.GetShardID(1, 0), escrowtest.GetShardID(2, 0)}
	firstShard, first := newTestPool(ids[0])
	secondShard, second := newTestPool(ids[1])
	receiveTransfer(t, first, 0, ids[1], siteUnits)
	receiveTransfer(t, second, 0, ids[0], siteUnits)
	recordDemand(first, second)
	relayMessages := func(shard *escrowtest.Shard, to *Pool) {
		sent, _ := shard.TakeMessages(to.tree.Shard)
		for _, message := range sent.Placements {
			to.HandlePlacement(now, shard.ID, &message, false)
		}
	}
	first.startRound(now)
	relayMessages(firstShard, second)
	relayMessages(secondShard, first)
	first.finishRound(now)
	return 100 * first.placement.rounds.targetUnits / (2 * siteUnits)
}

func TestOlderDemandCountsOnlyInASlowSale(t *testing.T) {
	const duration = 30 * time.Minute
	recordSlowDemand := func(first, second *Pool) {
		for now := time.Duration(0); now < duration; now += 30 * time.Second {
			first.RecordDemand(now, 4)
			second.RecordDemand(now, 1)
		}
	}
	slowPercent := measureTargetPercent(t, duration, recordSlowDemand)
	movedPercent := measureTargetPercent(t, duration, func(first, second *Pool) {
		recordSlowDemand(first, second)
		for range minSampleUnits {
			second.RecordDemand(duration, 1)
		}
	})
	if slowPercent < 68 || slowPercent > 80 || movedPercent > 10 {
		t.Errorf("slowPercent=%d and movedPercent=%d, expected 68 to 80, and at most 10", slowPercent, movedPercent)
	}
}
