package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/protocol"
	"github.com/escrowd/escrowd/internal/shard"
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
		if scenario.CheckHistory(); (scenario.GetError() == nil) != (deletedPool == showPool) {
			t.Errorf("deletedPool=%q: err=%v for a release in pool=%q that got pool_not_found", deletedPool, scenario.GetError(), showPool)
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
	if err := scenario.GetError(); err == nil || !strings.Contains(err.Error(), "has a leader or no quorum") {
		t.Errorf("err=%v, expected a violation for a shard without a leader", err)
	}
}

// Only a pending demotion excuses an elected leader that cannot commit while a voter is down.
func TestOutageCheckExpectsLeaderWithoutPendingDemotionToCommit(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 10)
	nodes, id := scenario.ListSiteNodes(0), scenario.cluster.ListShards()[0]
	scenario.Crash(nodes[0])
	if !scenario.runUntil(time.Second, func() bool {
		status, _ := scenario.nodes[nodes[1]].findReplica(id)
		return status.Role == shard.RoleLeader && status.CommitIndex < status.LastIndex
	}) {
		t.Fatal("node 1 was not elected")
	}
	if !scenario.hasQuorum(id) {
		t.Error("hasQuorum=false for two running voters and no pending change")
	}
}
