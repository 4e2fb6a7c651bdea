package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

func TestBackupSkipsAnAddedShardOnlyUntilItServes(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 90)
	added := scenario.AddShards(0, 1)[0]
	backup := scenario.updateBackup(disk.NewMemoryFS())
	shardBackup := scenario.newCoordinator().NewShardBackup(backup, added)
	scenario.finishGrowth()
	scenario.grantAtShard(added, 1)
	for _, id := range scenario.ListSiteNodes(0) {
		scenario.Kill(id)
	}
	_, err := shardBackup.RunPass()
	scenario.require(errors.Is(err, disaster.ErrBackupIncomplete), "err=%v for a shard that has served and stopped", err)
	scenario.startNodes(scenario.ListSiteNodes(0))
	addedBytes, err := shardBackup.RunPass()
	scenario.require(err == nil && addedBytes > 0, "addedBytes=%d err=%v, expected the shard's records", addedBytes, err)
}

func TestRecoveryLeavesAnUncreatedShardToTheBootstrap(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 90)
	scenario.RunFor(witnessDelay)
	scenario.grantRemotely()
	added := scenario.AddShards(0, 1)[0]
	scenario.destroySite(0)
	for range 2 {
		results, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.listSiteShards(0)})
		expected := disaster.ShardResult{Shard: scenario.cluster.FormatShard(added), IsUncreated: true}
		scenario.require(err == nil && len(results) == 4 && results[3] == expected, "results=%+v err=%v, expected %+v last", results, err, expected)
	}
	scenario.settleFromHistory()
	scenario.finishGrowth()
	scenario.grantAtShard(added, 1)
}

// Its witnesses would refuse a second creation.
func TestRecoveryRetiresAShardThatWasCreatedButNeverServed(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 90)
	deadNode := scenario.cluster.GetPreferredLeader(scenario.AddShards(1, 1)[0])
	scenario.Kill(deadNode)
	added := scenario.AddShards(0, 1)[0]
	scenario.CreateShards()
	scenario.RunFor(5 * time.Second)
	scenario.destroySite(0)
	_, _ = scenario.Recover(disaster.RecoverOptions{Shards: scenario.listSiteShards(0)}) // It waits for the dead node's shard.
	scenario.require(scenario.cluster.GetRecoveryNumber(added) > 0, "shard=%v was not retired", added)
}

// The uncreated shard on the dead machine is a registrar of the one in the lost site.
func TestRecoveryWaitsForNoUncreatedShardOnADeadMachine(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 90)
	scenario.RunFor(witnessDelay)
	scenario.Kill(scenario.cluster.GetPreferredLeader(scenario.AddShards(1, 1)[0]))
	scenario.CreateShards()
	scenario.RunFor(5 * time.Second)
	scenario.AddShards(0, 1)
	scenario.destroySite(0)
	scenario.restoreShards(disaster.RecoverOptions{Shards: scenario.listSiteShards(0)})
}

// A recovery must therefore ask for consent if such a site does not respond.
func TestSiteWithoutCreatedShardsCanHoldTheOnlyCopyOfARemotelyDurableGrant(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 90)
	addedNodes := scenario.ListSiteNodes(scenario.AddSite(3))
	heal := scenario.Partition(scenario.ListSiteNodes(1))
	scenario.grantAtShard(0, 1)
	scenario.RunFor(8 * time.Second)
	heal()
	scenario.expectCode(protocol.CodeOK, 0, makeRemote(makeGrant(scenario.MakeHomedID(0), 1)))
	holder := scenario.GetCopyStatus(0).Holder
	scenario.require(slices.Contains(addedNodes, holder), "holder=%v is not in the added site", holder)
	scenario.stopAndBackUp((*Simulator).Kill, addedNodes)
	scenario.destroySite(0)
	scenario.expectConsentError("may hold its latest off-site copy", disaster.RecoverOptions{Shards: scenario.listSiteShards(0)})
}

func TestRestoreNamesAnUncreatedShardAsAbsentFromTheBackup(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 90)
	scenario.AddShards(0, 1)
	backup := scenario.updateBackup(disk.NewMemoryFS())
	scenario.Destroy(scenario.cluster.ListNodes()...)
	scenario.startNodes(scenario.cluster.ListNodes())
	options := disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}
	err := backup.AddToOptions(scenario.cluster, &options)
	scenario.require(err == nil, "AddToOptions: %v", err)
	scenario.expectConsentError("neither a node nor the backup has its records", options)
}
