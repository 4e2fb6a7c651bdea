package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func makeDeletion(isForced bool) protocol.Request {
	return protocol.Request{Operation: protocol.OperationDeletePool, Pool: showPool, Query: &protocol.Query{Force: isForced}}
}

func TestDeletionRacesAdjustments(t *testing.T) {
	t.Parallel()
	for name, deltas := range map[string][]int64{"decrease": {-100}, "whole limit": {-6000}, "raise": {100}, "both": {100, -100, -3000, 7}} {
		t.Run(name, func(t *testing.T) {
			for seed := range longtest.SampleSeeds(24) {
				scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 6000)
				expected := protocol.CodeOK
				if seed%3 == 2 {
					expected = protocol.CodePoolInUse
					scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeBareID(), 1))
				}
				scenario.RunFor(time.Second)
				for _, delta := range deltas {
					scenario.Schedule(drawUniform(scenario.GetRandom(), 0, 200*time.Millisecond), func() {
						scenario.SubmitUntilFinal(scenario.drawSite(), makeAdjustment(scenario.MakeBareID(), delta), nil)
					})
				}
				scenario.RunFor(100 * time.Millisecond)
				deletion := scenario.submitOnce(scenario.drawSiteNode(0), makeDeletion(false))
				scenario.require(deletion.Response.Code == expected, "%v, expected %s", deletion, codeNames[expected])
				scenario.finish()
			}
		})
	}
}

func TestForcedDeletionNamesCutOffSiteAndFinishesByItself(t *testing.T) {
	scenario := newCheckout(t, 6000)
	cluster := scenario.GetCluster()
	origin, cutSite := cluster.GetOrigin(showPool), scenario.selectRemoteMember().GetSiteIndex()
	heal := scenario.Partition(scenario.ListSiteNodes(cutSite))
	for _, isForced := range []bool{true, true, false} {
		deletion := scenario.submitOnce(scenario.GetLeader(origin), makeDeletion(isForced))
		report, expected := deletion.Response.Report, []string{cluster.Sites[cutSite].Name}
		scenario.require(!deletion.IsFinal() && report != nil && slices.Equal(report.PendingSites, expected),
			"%v with report=%+v, expected pendingSites=%v", deletion, report, expected)
	}
	for siteIndex := range cluster.Sites {
		expected := protocol.CodePoolNotFound
		if siteIndex == cutSite {
			expected = protocol.CodeOK
		}
		scenario.expectCode(expected, siteIndex, makeGrant(scenario.MakeID(siteIndex), 1))
	}

	scenario.Crash(scenario.GetLeader(origin))
	scenario.RunFor(20 * time.Second)
	heal()
	scenario.RunFor(progressDelay)
	for _, home := range cluster.ListShards() {
		scenario.expectCode(protocol.CodePoolNotFound, home.GetSiteIndex(), makeGrant(scenario.MakeHomedID(home), 1))
	}
	scenario.expectCode(protocol.CodePoolNotFound, 0, makeDeletion(true))
	scenario.finish()
}

func (scenario *scenario) countRecords() (recordCount int64) {
	for _, node := range scenario.nodes {
		recordCount += node.process.engine.GetReplicaManager().MeasureStorage().RecordCount
	}
	return recordCount
}

func TestDeletionFreesOnlyItsOwnRecords(t *testing.T) {
	t.Parallel()
	const keptPool, laggingNode = "kept", 2
	scenario := newScenario(t, Config{ShardCounts: []int{3}, Tuning: shard.Tuning{LogCacheBytes: 512, ChunkBytes: 512}}, 1000)
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: keptPool, Quantity: 1000})
	var keptIDs, deletedIDs []string
	grantKept := func(id string) {
		request := makeGrant(id, 2)
		request.Pool, keptIDs = keptPool, append(keptIDs, id)
		scenario.expectCode(protocol.CodeOK, 0, request)
	}
	for index := range 300 {
		if index == 150 {
			scenario.Crash(laggingNode)
		}
		if id := scenario.MakeID(0); index%100 < 10 {
			grantKept(id)
		} else {
			deletedIDs = append(deletedIDs, id)
			scenario.expectCode(protocol.CodeOK, 0, makeHold(id, 2, 24*time.Hour))
			scenario.expectCode(protocol.CodeOK, 0, makeRelease(id, "part", 1))
		}
	}
	scenario.expectCode(protocol.CodeOK, 0, makeDeletion(true))

	// The ids are unused at once, before any replica has compacted.
	scenario.expectCode(protocol.CodeGrantNotFound, 0, makeRelease(deletedIDs[0], "part", 1))
	scenario.expectCode(protocol.CodePoolNotFound, 0, makeHold(deletedIDs[0], 2, 24*time.Hour))
	grantKept(deletedIDs[1])
	release := scenario.expectCode(protocol.CodeOK, 0, makeRelease(deletedIDs[1], "part", 1))
	scenario.require(!release.Response.Replayed, "%v, expected a new release", release)

	scenario.waitForCompaction()
	scenario.Heal()
	scenario.RunFor(2 * progressDelay)
	scenario.waitForCompaction()
	const releaseRecordCount, refusalRecordCount, deletionRecordCount, purgeRecordCount, creationRecordCount = 2, 2 * 2, 1, 3, 2
	permanentResultCount := len(deletedIDs) // Each partial release left units that an amendment could have exchanged.
	expected := int64(3 * (len(keptIDs) + permanentResultCount + releaseRecordCount + refusalRecordCount + deletionRecordCount + purgeRecordCount + creationRecordCount))
	scenario.require(scenario.countRecords() == expected, "recordCount=%d, expected %d", scenario.countRecords(), expected)
	for _, id := range scenario.GetCluster().ListShards() {
		scenario.nodes[laggingNode].process.engine.GetReplicaManager().RangeCommittedRows(id, func(key string, value []byte) {
			scenario.require(key == "p"+showPool || !strings.Contains(key+string(value), showPool), "row key=%q remains beside the tombstone", key)
		})
	}
	for _, node := range scenario.GetCluster().ListNodes() {
		scenario.Crash(node)
	}
	scenario.Heal()
	scenario.finish()
}

// The successor has freed the pool, and skipped its events. The deposed leader still retains them.
func TestDeposedLeaderHidesNoPurgedEvent(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		const retention, keptPool = 3 * time.Second, "kept"
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3}}, 100)
		scenario.cluster.EventRetention = retention
		scenario.createPoolAt(0, keptPool, 100)
		for _, pool := range []string{showPool, keptPool} {
			scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationGrant, ID: scenario.MakeShardID(0), Pool: pool, Quantity: 1})
		}
		scenario.expectCode(protocol.CodeOK, 0, makeDeletion(true))
		scenario.RunFor(retention / 3)
		var position uint64
		var types []protocol.EventType
		readEvent := func(node topology.NodeID) {
			request := protocol.Request{Operation: protocol.OperationReadEvents, Query: &protocol.Query{Position: position, PageSize: 1}}
			if response := scenario.submitOnce(node, request).Response; response.Code == protocol.CodeOK {
				events, _ := response.Report.Events.DecodeEvents()
				if position = response.Report.Events.NextPosition; len(events) > 0 {
					types = append(types, events[0].Type)
				}
			}
		}
		deposed := scenario.GetLeader(0)
		heal := scenario.Partition([]topology.NodeID{deposed})
		scenario.Pause(deposed)
		scenario.RunFor(2 * retention)
		successor := scenario.GetLeader(0)
		readEvent(successor)
		scenario.Resume(deposed)
		readEvent(deposed)
		readEvent(successor)
		scenario.require(slices.Equal(types, []protocol.EventType{protocol.EventGranted, protocol.EventPurged}), "types=%v, expected granted and purged", types)
		heal()
		scenario.finish()
	})
}
