package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// A retry may lose its outcome only to the deletion of its own pool.
func TestOnlyOwnPoolsDeletionExcusesPoolNotFound(t *testing.T) {
	t.Parallel()
	const otherPool = "other"
	for _, deletedPool := range []string{showPool, otherPool} {
		scenario := newScenario(t, Config{ShardCounts: []int{3}}, 10)
		scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: otherPool, Quantity: 10})
		id := scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 1)).Request.ID
		scenario.RunFor(time.Second)
		deletion := scenario.expectCode(protocol.CodeOK, 0, protocol.Request{
			Operation: protocol.OperationDeletePool, Pool: deletedPool, Query: &protocol.Query{Force: true},
		})
		scenario.recorder.addCall(&Call{
			Request: makeRelease(id, "", 0), Response: protocol.Response{Code: protocol.CodePoolNotFound}, Start: deletion.Start, End: deletion.End,
		})
		if scenario.CheckHistory(); deletedPool == otherPool {
			scenario.expectViolation("pool_not_found")
		}
	}
}

func TestOutageCheckReportsQuorumWithoutLeader(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 10)
	nodes := scenario.ListSiteNodes(0)
	scenario.Crash(nodes[0])
	// The check heals every link at its start, so this cut looks like a bug in the election.
	scenario.Schedule(time.Millisecond, func() { scenario.Cut(nodes[1:2], nodes[2:]) })
	scenario.checkProgressDuringOutage()
	scenario.expectViolation("although it has a quorum")
}

func TestOutageCheckReportsLeaderThatCommitsNothing(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 10)
	// The check resets the latencies at its start, so these look like a bug in replication.
	scenario.Schedule(0, func() { scenario.nodes[1].diskLatency, scenario.nodes[2].diskLatency = time.Hour, time.Hour })
	scenario.checkProgressDuringOutage()
	scenario.expectViolation("although it has a quorum")
	scenario.require(scenario.hasLeadership(0), "shard 0 has no leader")
}

// runOnRestoredDisk sells a whole pool twice. After a reboot, a cluster of one node cannot detect a restored disk.
func runOnRestoredDisk(t *testing.T, skipsStateChecks bool) *scenario {
	scenario := newScenario(t, Config{ShardCounts: []int{1}, ReplicaCount: 1, SkipsStateChecks: skipsStateChecks}, 10)
	restore := scenario.BackUpDisk(0)
	hold := scenario.expectCode(protocol.CodeOK, 0, makeHold(scenario.MakeID(0), 10, time.Minute))
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationConfirm, ID: hold.Request.ID})
	scenario.expectCode(protocol.CodeOK, 0, makeRelease(hold.Request.ID, "part", 9))
	scenario.Crash(0)
	restore()
	scenario.Start(0)
	// A second group's terms may be lower than the first one's, which hides its leaders from committedState.
	scenario.committed.getShard(0).term += 100
	scenario.Execute(0, makeGrant(scenario.MakeID(0), 10))
	return scenario
}

func TestOversellCheckNeedsOnlyResponses(t *testing.T) {
	t.Parallel()
	runOnRestoredDisk(t, true).expectViolation("oversell: clients hold units>=11")
}

func TestGroupCheckReportsDivergenceBelowHighestAppliedIndex(t *testing.T) {
	t.Parallel()
	runOnRestoredDisk(t, false).expectViolation("second group: it has rowHash")
}

func TestGroupCheckReportsSecondLeadershipOfTerm(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{1}, ReplicaCount: 1}, 10)
	scenario.Crash(0)
	scenario.WipeDisk(0)
	scenario.Start(0)
	scenario.CreateShards()
	scenario.RunFor(progressDelay)
	scenario.expectViolation("second group: it leads in term")
}

func TestGroupCheckReportsDeletedVoter(t *testing.T) {
	t.Parallel()
	const spare = 3
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 10)
	scenario.AddSpare(0)
	scenario.Drain(2)
	scenario.waitForRepair()
	scenario.Crash(spare)
	scenario.nodes[spare].fs = disk.NewMemoryFS() // Unlike WipeDisk, this looks like the node's own deletion.
	scenario.Start(spare)
	scenario.RunFor(progressDelay)
	scenario.expectViolation("deleted voter")
}

func TestWaitQuantileIsNeverVacuous(t *testing.T) {
	t.Parallel()
	completed := &Call{Response: protocol.Response{Code: protocol.CodeOK}, End: time.Second}
	if wait := getWaitQuantile([]*Call{completed}, 0.99); wait != time.Second {
		t.Errorf("wait=%v for one call, expected 1s", wait)
	}
	for _, calls := range [][]*Call{nil, {completed, {Start: time.Second}}} {
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("calls=%v have a quantile, expected a panic", calls)
				}
			}()
			getWaitQuantile(calls, 0.99)
		}()
	}
}
