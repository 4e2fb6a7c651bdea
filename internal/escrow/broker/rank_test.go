package broker

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/escrowtest"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// Whatever the wall clocks show, a shard's ranks never fall, and pass a claim within an epoch of its arrival.
func TestRanksPassEveryObservedClaim(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		newTree := func() *Tree {
			return &Tree{Cluster: escrowtest.NewCluster(), Shard: escrowtest.GetShardID(rapid.IntRange(0, 2).Draw(t, "siteOffset"), 0)}
		}
		sender, receiver, wallTimes := newTree(), newTree(), rapid.Int64Range(0, 1<<42)
		var pool Pool
		pool.Init(receiver, escrowtest.PoolName, nil)
		var previousRank int64
		for now := time.Second; now < 10*time.Second; now += time.Second {
			claim := protocol.UnitClaim{Rank: sender.TakeRank(now, wallTimes.Draw(t, "senderMillis")), Units: 1}
			pool.HandleDemand(now, sender.Shard, &protocol.Demand{Waiting: 1, Claims: []protocol.UnitClaim{claim}})
			rank := receiver.TakeRank(now+EpochMillis*time.Millisecond, wallTimes.Draw(t, "receiverMillis"))
			if rank <= claim.Rank || rank < previousRank {
				t.Fatalf("rank=%d, expected one after claim=%+v and previousRank=%d", rank, claim, previousRank)
			}
			previousRank = rank
		}
	})
}
