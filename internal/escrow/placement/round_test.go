package placement

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/testing/escrowtest"
)

// testHost is a broker without members. It lacks the methods that move units.
type testHost struct {
	Host
	shard *escrowtest.Shard
}

func (host testHost) GetAccount() *ledger.Pool { return host.shard.Account }

func (host testHost) GetCluster() *topology.Cluster { return host.shard.Cluster }

func (host testHost) GetDetector() protocol.FailureDetector { return host.shard }

func (host testHost) SendMessage(to topology.ShardID, message protocol.PlacementMessage) {
	envelope := host.shard.GetEnvelope(to)
	envelope.Placements = append(envelope.Placements, message)
}

func newTestPool(t *testing.T, id, donor topology.ShardID, freeUnits uint64) (*escrowtest.Shard, *Pool) {
	t.Helper()
	shard := escrowtest.NewShard(id, 10_000)
	if _, err := shard.Account.OpenLink(donor).Merge(freeUnits, 0); err != nil {
		t.Fatal(err)
	}
	return shard, new(NewPool(testHost{shard: shard}, escrowtest.PoolName, id, id, 10_000))
}

// measureTargetPercent returns the target of the first of two sites, after a round that follows recordDemand.
func measureTargetPercent(t *testing.T, now time.Duration, recordDemand func(first, second *Pool)) int64 {
	t.Helper()
	const siteUnits = 500
	ids := []topology.ShardID{escrowtest.GetShardID(1, 0), escrowtest.GetShardID(2, 0)}
	firstShard, first := newTestPool(t, ids[0], ids[1], siteUnits)
	secondShard, second := newTestPool(t, ids[1], ids[0], siteUnits)
	recordDemand(first, second)
	relayMessages := func(shard *escrowtest.Shard, to *Pool) {
		sent, _ := shard.TakeMessages(to.shard)
		for _, message := range sent.Placements {
			to.HandleMessage(now, shard.ID, &message, false)
		}
	}
	first.startRound(now)
	relayMessages(firstShard, second)
	relayMessages(secondShard, first)
	first.finishRound(now)
	return 100 * first.GetTargetUnits() / (2 * siteUnits)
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
