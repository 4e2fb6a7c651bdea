package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// With no watermark and no witness record left, a repeated bootstrap creates the shards again, and only the recorded incarnations stop them.
func TestRecordedIncarnationsHaltARecreatedSiteUntilItsDisksReturn(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 1000)
	grant := scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeHomedID(0), 100))
	nodes, gateway := scenario.ListSiteNodes(0), topology.MakeNodeID(1, 1)
	var restores []func()
	for _, node := range nodes {
		scenario.Crash(node)
		restores = append(restores, scenario.BackUpDisk(node))
		scenario.WipeDisk(node)
	}
	for _, witness := range scenario.ListSiteNodes(1) {
		scenario.Crash(witness)
		scenario.WipeDisk(witness)
		scenario.Start(witness)
		scenario.RunFor(3 * time.Second)
	}
	scenario.CreateShards()
	for range 4 { // Each start raises the term that the other site's routes remember.
		for _, node := range nodes {
			scenario.Kill(node)
			scenario.Start(node)
		}
		retry := scenario.submitOnce(gateway, grant.Request)
		scenario.require(retry.Response.Code == protocol.CodeHomeUnreachable, "%v, expected home_unreachable", retry)
		scenario.RunFor(2 * time.Second)
	}
	problem := scenario.GetStatus(nodes[0]).Replicas[0].Problem
	scenario.require(strings.HasPrefix(problem, "halted: every copy was lost"), "problem=%q, expected a halt by a recorded incarnation", problem)
	scenario.require(len(scenario.haltRecords) > 0, "no node logged the halt")

	for _, restore := range restores {
		restore()
	}
	for _, node := range nodes {
		scenario.Start(node)
	}
	scenario.RunFor(2 * time.Second)
	retry := scenario.submitOnce(gateway, grant.Request)
	scenario.require(retry.Response.Code == protocol.CodeOK && retry.Response.Replayed, "%v, expected a replay", retry)
}

func TestIncarnationOfARecreatedClusterDoesNotHaltTheOriginalForGood(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 1000)
	grant := scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeHomedID(0), 1))
	leader := scenario.GetLeader(0)
	conflictingReport := protocol.Envelope{From: topology.MakeShardID(1, 0), Term: 1, Incarnation: 2, RecordedIncarnation: 2}
	scenario.network.sendPacket(topology.MakeNodeID(1, 0), leader, &protocol.Packet{Envelopes: []protocol.Envelope{conflictingReport}})
	scenario.RunFor(time.Second)
	scenario.require(scenario.GetStatus(leader).Replicas[0].IsHalted, "the recorded incarnation did not halt the shard")
	scenario.require(len(scenario.haltRecords) == 1, "haltRecords=%q, expected one", scenario.haltRecords)
	scenario.Kill(leader)
	scenario.Start(leader)
	scenario.expectCode(protocol.CodeOK, 0, grant.Request)
}

// Nothing may sell between a failover and the next contrary pin.
func TestContraryPinOutlastsAFailover(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 1000)
	grant := scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeHomedID(0), 1))
	contraryPin := protocol.Envelope{From: topology.MakeShardID(1, 0), Term: 1, Incarnation: 2, RecordedIncarnation: 2}
	scenario.network.sendPacket(topology.MakeNodeID(1, 0), 0, &protocol.Packet{Envelopes: []protocol.Envelope{contraryPin}})
	scenario.RunFor(time.Second)
	heal := scenario.Partition(initialVoters)
	scenario.Kill(0)
	scenario.RunFor(progressDelay)
	retry := scenario.submitOnce(1, grant.Request)
	scenario.require(!retry.IsFinal(), "%v, expected a retryable response", retry)
	heal()
	scenario.expectCode(protocol.CodeOK, 0, grant.Request)
}

// A peer with an outdated route sends a paused leader the confirmation of its successor's transfer.
func TestDeposedLeaderReportsNoHalt(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 1000)
	origin := scenario.cluster.GetOrigin(showPool)
	remoteSite := 1 - origin.GetSiteIndex()
	deposedLeader, peer := scenario.GetLeader(origin), scenario.cluster.GetBroker(showPool, remoteSite)
	scenario.RunFor(time.Second)
	scenario.Pause(deposedLeader)
	scenario.expectCode(protocol.CodeOK, remoteSite, makeGrant(scenario.MakeHomedID(peer), 900))
	committed := scenario.committed.getShard(peer).ledger
	totals := committed.GetPool(showPool).OpenLink(origin).GetRow()
	confirmation := protocol.Envelope{
		From: peer, To: origin, Term: 1, Incarnation: committed.GetIdentity().Incarnation,
		Transfers: []protocol.Transfer{{Pool: showPool, CreatedLimit: 1000, Sent: totals.Sent, Received: totals.Received, IsReply: true}},
	}
	scenario.network.sendPacket(scenario.GetLeader(peer), deposedLeader, &protocol.Packet{Envelopes: []protocol.Envelope{confirmation}})
	scenario.RunFor(time.Second)
	scenario.Resume(deposedLeader)
	scenario.finish()
	scenario.require(len(scenario.haltRecords) == 0, "haltRecords=%q, expected none", scenario.haltRecords)
}

// A leader that is unregistered or halted drops demands, also those of another leader on its node.
func TestShardBypassesAHaltedBrokerOnItsOwnNode(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 1000)
	broker := scenario.cluster.GetBroker(showPool, 0)
	scenario.Kill(scenario.GetLeader(broker))
	scenario.RunFor(progressDelay)
	node := scenario.GetLeader(broker)
	conflictingReport := protocol.Envelope{From: topology.MakeShardID(1, 0), To: broker, Term: 1, Incarnation: 2, RecordedIncarnation: 2}
	scenario.network.sendPacket(topology.MakeNodeID(1, 0), node, &protocol.Packet{Envelopes: []protocol.Envelope{conflictingReport}})
	scenario.RunFor(time.Second)
	home := topology.MakeShardID(0, node.GetIndex())
	scenario.require(len(scenario.haltRecords) == 1 && scenario.GetLeader(home) == node, "haltRecords=%q, expected one beside the leader of home=%v", scenario.haltRecords, home)
	call := scenario.submitOnce(node, makeGrant(scenario.MakeHomedID(home), 500))
	scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected units of the other site", call)
}
