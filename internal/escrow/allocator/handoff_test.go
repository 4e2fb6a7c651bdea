package allocator

import (
	"math/rand/v2"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// After a restore or a vouch a term can repeat. The target would replay its decision about the lost handoff.
func TestHandoffIDsDifferInRepeatedTerm(t *testing.T) {
	first, second := newSingleShard(t), newSingleShard(t)
	second.allocator.Random = rand.New(rand.NewPCG(1, 2))
	if id := first.allocator.releaser.takeHandoffID(); id == second.allocator.releaser.takeHandoffID() {
		t.Errorf("two leaders of term=%d have both used id=%d", first.term, id)
	}
}

// unprobedShard has had a response only from the shards that it has probed.
type unprobedShard struct {
	singleShard
	isProbed map[topology.ShardID]bool
}

func (shard *unprobedShard) HasResponded(peer topology.ShardID) bool { return shard.isProbed[peer] }
func (shard *unprobedShard) ProbeShard(peer topology.ShardID)        { shard.isProbed[peer] = true }

// The link from the home's site to the next target's may be cut while both reach the rejecter.
func TestRejectionFromThirdSiteNeedsResponseOfNextTarget(t *testing.T) {
	home := &unprobedShard{makeEmptyShard(t), map[topology.ShardID]bool{}}
	home.startAllocator(&topology.Cluster{
		ReplicaCount: 1, Sites: []topology.Site{{Name: "fra", ShardCount: 1}, {Name: "iad", ShardCount: 1}, {Name: "sin", ShardCount: 1}},
	}, home)
	allocator, rejecter, nextTarget := home.allocator, topology.MakeShardID(1, 0), topology.MakeShardID(2, 0)
	pool := allocator.pools.touchPool(testPool)
	release := &decrement{units: 1, call: &call{request: protocol.Request{Operation: protocol.OperationRelease, ID: "order"}}}
	allocator.releaser.addDecrement(pool, release)
	for index, expectedStage := range []stage{stageSearching, stageHandedOff} {
		allocator.releaser.handOff(pool, release, rejecter)
		allocator.releaser.handleHandoff(rejecter, &protocol.Handoff{Pool: testPool, Kind: protocol.HandoffRejected, ID: release.handoff.ID, NextTarget: nextTarget})
		if release.stage != expectedStage {
			t.Fatalf("stage=%d after the rejection of index=%d, expected %d", release.stage, index, expectedStage)
		}
	}
}

func TestSpareCountPollIncludesAnAddedSite(t *testing.T) {
	shard, addedBroker := newBrokerShard(t, 1), topology.MakeShardID(2, 0)
	releaser, pool := shard.allocator.releaser, shard.allocator.pools.getPool(testPool)
	releaser.reserveSpareCount(pool, 1)
	grown := *shard.cluster
	grown.Sites = append(grown.Sites, topology.Site{Name: "sin", ShardCount: 1})
	shard.allocator.SetCluster(&grown, 0)
	for range 2 { // The first report responds to an earlier leader's poll.
		shard.allocator.handlePoolNotice(addedBroker, &protocol.PoolNotice{Pool: testPool, Kind: protocol.PoolNoticeSpareCountReport, Units: 1})
		if broker, found := releaser.reserveSpareCount(pool, 1); found && broker == addedBroker {
			return
		}
	}
	t.Error("the poll ignores the spare count of the added site")
}
