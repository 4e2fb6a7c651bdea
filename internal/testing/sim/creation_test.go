package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
)

// stopThirdVoter creates a site, and cuts the power of one voter of shard 0 as soon as the other two satisfy isAhead.
func stopThirdVoter(t *testing.T, isAhead func(shard.ReplicaStatus) bool) (_ *scenario, running []topology.NodeID, stopped topology.NodeID) {
	scenario := &scenario{New(Config{Seed: 1, ShardCounts: []int{3}}), t}
	scenario.runUntil(progressDelay, func() bool {
		running = slices.DeleteFunc(scenario.ListSiteNodes(0), func(id topology.NodeID) bool {
			status, found := scenario.nodes[id].findReplica(0)
			if found && isAhead(status) {
				return false
			}
			stopped = id
			return true
		})
		return len(running) >= 2
	})
	scenario.require(len(running) == 2, "nodes=%v are ahead, expected two", running)
	scenario.Crash(stopped)
	scenario.RunFor(progressDelay)
	return scenario, running, stopped
}

func hasEntries(status shard.ReplicaStatus) bool { return status.LastIndex > 0 }

func TestVoterWithoutEntriesCountsBesideAWipedOne(t *testing.T) {
	t.Parallel()
	scenario, running, stopped := stopThirdVoter(t, hasEntries)
	scenario.Crash(running[1])
	scenario.WipeDisk(running[1])
	scenario.startNodes([]topology.NodeID{running[1], stopped})
	scenario.WaitForCommits("only one disk is lost", 0)
	scenario.finish()
}

func TestVoterWithoutEntriesAcceptsAVouch(t *testing.T) {
	t.Parallel()
	scenario, running, stopped := stopThirdVoter(t, hasEntries)
	scenario.Crash(running[1])
	scenario.Start(stopped)
	scenario.RunFor(progressDelay)
	err := scenario.Vouch(stopped, 0)
	scenario.require(err == nil, "vouch error=%v%s", err, scenario.describeReplicas(0))
	scenario.WaitForCommits("an operator has vouched", 0)
	scenario.finish()
}

// The third voter's disk would otherwise look wiped, and the loss of one other disk would stop the shard for good.
func TestFirstElectionWaitsForEveryInitialVoter(t *testing.T) {
	t.Parallel()
	scenario, running, _ := stopThirdVoter(t, func(status shard.ReplicaStatus) bool { return status.Role != shard.RoleRecovering })
	status, _ := scenario.nodes[running[0]].findReplica(0)
	scenario.require(!hasEntries(status) && strings.Contains(status.Problem, "to create the shard"), "expected a wait%s", scenario.describeReplicas(0))
	scenario.Crash(running[1])
	scenario.WipeDisk(running[1])
	scenario.finish()
}

// After their restart, the other voters know only from its term that the first candidate has joined the creation.
func TestVotersElectAnotherLeaderIfTheFirstCandidateFails(t *testing.T) {
	t.Parallel()
	scenario := &scenario{New(Config{Seed: 1, ShardCounts: []int{3}}), t}
	scenario.runUntil(progressDelay, func() bool {
		status, _ := scenario.nodes[1].findReplica(0)
		return status.Term > 0
	})
	scenario.Crash(0)
	scenario.RunFor(50 * time.Millisecond)
	scenario.stopAndBackUp((*Simulator).Kill, initialVoters[1:])
	scenario.startNodes(initialVoters[1:])
	scenario.WaitForCommits("two proven voters run, and one has voted", 0)
	scenario.finish()
}
