package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const outdatedSpare topology.NodeID = 3

func TestOutdatedSpareRefusesNoRepeatOfAGrant(t *testing.T) {
	for name, restartNodes := range map[string]func(*scenario, *topology.Cluster){
		"cut off": func(scenario *scenario, oldCluster *topology.Cluster) {
			scenario.Partition([]topology.NodeID{outdatedSpare})
			scenario.restartNodesWith([]topology.NodeID{outdatedSpare}, oldCluster)
		},
		// No running process has then heard of the added site, and only the committed maps have it.
		"site restarts while the added one is down": func(scenario *scenario, oldCluster *topology.Cluster) {
			for _, id := range scenario.cluster.ListNodes() {
				scenario.Kill(id)
			}
			scenario.RunFor(2 * time.Second) // No packet remains in flight.
			scenario.restartNodesWith([]topology.NodeID{outdatedSpare}, oldCluster)
			scenario.startNodes(initialVoters)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{3}}, 9000)
			scenario.AddSpare(0)
			oldCluster := scenario.cluster
			scenario.AddSite(3)
			scenario.finishGrowth()
			request := makeRemote(makeGrant(scenario.MakeID(0), 1))
			scenario.expectCode(protocol.CodeOK, 0, request)
			restartNodes(scenario, oldCluster)
			for range 5 {
				scenario.countUnreadyChecks(2*time.Second, outdatedSpare)
				repeat := scenario.submitOnce(outdatedSpare, request)
				scenario.require(repeat.Response.Code.IsRetryable(), "got repeat=%v, expected a retryable code", repeat)
			}
		})
	}
}

func TestSpareGivesAFinalRefusalOnlyWhileAShardResponds(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 100)
	scenario.AddSpare(0)
	request := makeRemote(makeGrant(scenario.MakeID(0), 1))
	requireCode := func(expected protocol.Code) {
		t.Helper()
		scenario.countUnreadyChecks(4*time.Second, outdatedSpare)
		call := scenario.submitOnce(outdatedSpare, request)
		scenario.require(call.Response.Code == expected, "got call=%v, expected code=%d", call, expected)
		for id, isUnlisted := range map[string]bool{"@lhr:a": true, "@s0/3:a": true, "@s0/03:a": false} {
			code := scenario.submitOnce(outdatedSpare, protocol.Request{Operation: protocol.OperationGetGrant, ID: id}).Response.Code
			scenario.require(code.IsRetryable() == (isUnlisted && expected.IsRetryable()), "got code=%d for id=%q beside code=%d", code, id, expected)
		}
	}
	requireCode(protocol.CodeSingleSite)
	heal := scenario.Partition([]topology.NodeID{outdatedSpare})
	requireCode(protocol.CodeHomeUnreachable)
	heal()
	requireCode(protocol.CodeSingleSite)
}
