package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// The grant at the start causes a periodic report, so the next one is a second away.
func TestRestoredSiteHaltsIfItLacksAWriteOfItsCopy(t *testing.T) {
	t.Parallel()
	for _, shardCounts := range [][]int{{3, 3}, {3, 3, 3, 3}} {
		for _, isRemote := range []bool{true, false} {
			t.Run(fmt.Sprintf("%v/isRemote=%t", shardCounts, isRemote), func(t *testing.T) {
				t.Parallel()
				scenario := newScenario(t, Config{ShardCounts: shardCounts, SkipsStateChecks: true}, 9000)
				scenario.grantAtShard(0, 1)
				scenario.RunFor(3 * time.Second)
				scenario.grantAtShard(0, 1)
				scenario.RunFor(250 * time.Millisecond)
				restoreOld, request := scenario.BackUpDisks(initialVoters), makeGrant(scenario.MakeHomedID(0), 1)
				request.IsRemote = isRemote
				scenario.expectCode(protocol.CodeOK, 0, request)
				scenario.waitForCopyOfFirstShard()
				scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
				restoreOld()
				scenario.startNodes(initialVoters)
				for range 300 {
					scenario.RunFor(10 * time.Millisecond)
					scenario.require(!scenario.GetStatus(0).Replicas[0].IsLeader(), "the restored shard has a leader")
				}
				scenario.expectStoppedShard(0, "halted")
				scenario.require(scenario.Vouch(0, 0) != nil, "the vouch was accepted")
			})
		}
	}
}

func (scenario *scenario) waitForCopyOfFirstShard() {
	scenario.runUntil(time.Second, func() bool { return scenario.GetStatus(0).Replicas[0].Copy.LagBytes == 0 })
}

func TestRemotelyDurableWriteWaitsForARemoteWitness(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 6}}, 1000)
	scenario.RunFor(time.Second)
	heal := scenario.Partition(scenario.ListSiteNodes(1)[:3])
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCancel, ID: scenario.MakeHomedID(0)})
	scenario.RunFor(8 * time.Second)
	grant := makeRemote(makeGrant(scenario.MakeHomedID(0), 1))
	call, status := scenario.submitOnce(0, grant), scenario.GetCopyStatus(0)
	scenario.require(call.Response.Code == protocol.CodeCopyUnreachable && status.LagBytes == 0, "%v with copy=%+v, expected copy_unreachable despite a complete copy", call, status)
	heal()
	scenario.expectCode(protocol.CodeOK, 0, grant)
}

// rollBackCluster also rolls back every witness. It returns a backup with the lost grants, and their holder's latest disk.
func (scenario *scenario) rollBackCluster(holder topology.NodeID) (*disaster.Backup, disk.FS) {
	scenario.RunFor(2 * time.Second)
	restoreAll := scenario.BackUpDisks(scenario.cluster.ListNodes())
	for range 5 {
		scenario.grantRemotely()
	}
	backup, latest := scenario.updateBackup(disk.NewMemoryFS()), scenario.nodes[holder].fs.Clone()
	scenario.stopAndBackUp((*Simulator).Crash, scenario.cluster.ListNodes())
	restoreAll()
	return backup, latest
}

func TestCopyOfRolledBackSiteIsKeptAndHaltsTheShard(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 1000)
	scenario.RunFor(time.Second)
	holder := scenario.GetStatus(0).Replicas[0].Copy.Holder
	_, latest := scenario.rollBackCluster(holder)
	copyFiles(t, latest, scenario.nodes[holder].fs, "copy-0-0-")
	scenario.startNodes(scenario.cluster.ListNodes())
	scenario.RunFor(2 * time.Second)
	expected := scenario.listFirstShardCopies()[holder]
	scenario.expectStoppedShard(0, "")
	scenario.RunFor(10 * time.Second)
	scenario.require(slices.ContainsFunc(initialVoters, func(id topology.NodeID) bool {
		status := scenario.GetStatus(id).Replicas[0]
		return status.IsHalted && strings.Contains(status.Problem, "the off-site copy on node="+scenario.cluster.FormatNode(holder))
	}), "no voter names holder=%v as the reason of a halt", holder)
	copies := scenario.listFirstShardCopies()
	scenario.require(len(copies) == 2 && copies[holder] == expected, "copies=%+v, expected %+v and a new one", copies, expected)
	scenario.expectConsentError("have diverged", disaster.RecoverOptions{Shards: []topology.ShardID{0}})
}

func TestBackupOfRolledBackShardIsKept(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 1000)
	backup, _ := scenario.rollBackCluster(0)
	scenario.startNodes(scenario.cluster.ListNodes())
	scenario.grantRemotely()
	_, err := scenario.newCoordinator().NewShardBackup(backup, 0).RunPass()
	scenario.require(err != nil && strings.Contains(err.Error(), "has commits that the shard lacks"), "the backup has error=%v", err)
}
