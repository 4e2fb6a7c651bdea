package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

const conflictText = "halted: another history of this shard has decided requests"

// startFork restores site 0 from copies that lack the effects of writeLostEntries. Site 1 has missed those, and
// an operator vouches for the copies while site 2 is cut off.
func (scenario *scenario) startFork(writeLostEntries func()) (heal, restoreLatest func()) {
	scenario.RunFor(3 * time.Second)
	restoreOld, heal := scenario.BackUpDisks(initialVoters), scenario.Partition(scenario.ListSiteNodes(1))
	writeLostEntries()
	scenario.RunFor(witnessDelay)
	restoreLatest = scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	heal()
	heal = scenario.Partition(scenario.ListSiteNodes(2))
	restoreOld()
	scenario.startNodes(initialVoters)
	scenario.RunFor(time.Second)
	scenario.vouchForSite(0)
	scenario.WaitUntil("the fork has a leader", 3*time.Second, func() bool { return scenario.hasLeadership(0) })
	return heal, restoreLatest
}

func TestForkHaltsHoweverLongItHasGrown(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const lostGrantCount = 20
	for _, forkGrantCount := range []int{5, lostGrantCount, 300} {
		// After a restart, both histories continue the copies in the same term.
		for _, hasRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("forkGrantCount=%d/hasRestarted=%t", forkGrantCount, hasRestarted), func(t *testing.T) {
				scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}, SkipsStateChecks: true}, 9000)
				heal, _ := scenario.startFork(func() {
					if hasRestarted {
						scenario.stopAndBackUp((*Simulator).Kill, initialVoters)
						scenario.startNodes(initialVoters)
					}
					scenario.grantAtShard(0, lostGrantCount)
				})
				scenario.grantAtShard(0, forkGrantCount)
				heal()
				scenario.RunFor(3 * time.Second)
				scenario.expectStoppedShard(0, "halted")

				scenario.Partition(scenario.ListSiteNodes(2))
				scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
				scenario.startNodes(initialVoters)
				scenario.RunFor(3 * time.Second)
				scenario.expectStoppedShard(0, "halted")
				if forkGrantCount > lostGrantCount {
					scenario.expectStoppedShard(0, conflictText)
				}
			})
		}
	}
}

// None of these requests has its id at site 0, so the lost history has only changed rows there.
func TestForkHaltsIfTheLostHistoryOnlyChangedRows(t *testing.T) {
	t.Parallel()
	for name, changeRows := range map[string]func(*scenario){
		"transfer": func(scenario *scenario) {
			scenario.expectCode(protocol.CodeOK, 2, makeGrant(scenario.MakeHomedID(topology.MakeShardID(2, 0)), 5400))
		},
		"creation": func(scenario *scenario) {
			name := "pool"
			for scenario.cluster.GetOrigin(name) != scenario.cluster.GetBroker(showPool, 0) {
				name += "+"
			}
			scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: name, Quantity: 10})
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}, SkipsStateChecks: true}, 9000)
			heal, _ := scenario.startFork(func() { changeRows(scenario) })
			broker := scenario.cluster.GetBroker(showPool, 0)
			scenario.grantAtShard(broker, 100)
			heal()
			scenario.RunFor(3 * time.Second)
			scenario.expectStoppedShard(broker, conflictText)
		})
	}
}

// The fork's index passes the latest logs through the empty entries that reads commit.
func TestLatestDisksServeAfterAForkThatDecidedNothing(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}, SkipsStateChecks: true}, 900)
		shards := scenario.listSiteShards(0)
		var grant *Call
		var latestIndex uint64
		heal, restoreLatest := scenario.startFork(func() {
			for _, home := range shards {
				grant = scenario.grantAtShard(home, 3)
			}
			latestIndex = scenario.GetStatus(0).Replicas[0].AppliedIndex
		})
		for _, home := range slices.Repeat(shards, 50) {
			scenario.expectCode(protocol.CodeGrantNotFound, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: scenario.MakeHomedID(home)})
		}
		scenario.RunFor(witnessDelay)
		forkIndex := scenario.GetStatus(0).Replicas[0].AppliedIndex
		scenario.require(forkIndex > 2*latestIndex, "forkIndex=%d, expected it to pass latestIndex=%d by far", forkIndex, latestIndex)
		restoreFork := scenario.BackUpDisks(initialVoters)
		restoreLatest()
		heal()
		scenario.startNodes(initialVoters)
		scenario.RunFor(2 * witnessDelay)
		scenario.expectReplay(grant)

		// The witnesses of site 1 have left the fork, although its index is higher.
		scenario.Partition(scenario.ListSiteNodes(2))
		scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
		restoreFork()
		scenario.startNodes(initialVoters)
		scenario.expectStoppedShard(0, conflictText)
	})
}
