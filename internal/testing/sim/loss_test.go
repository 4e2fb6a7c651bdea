package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestLossSeeds(t *testing.T) {
	runSeeds(t, longtest.SelectSweep[uint64](32, 128), func(t *testing.T, seed uint64) {
		if err := lossVariant.RunSeed(seed, openTrace(t)).GetError(); err != nil {
			t.Error(err)
		}
	})
}

func (scenario *scenario) recoverSite(siteIndex int) []disaster.ShardResult {
	scenario.t.Helper()
	results, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.listSiteShards(siteIndex)})
	scenario.require(err == nil, "recover: %v", err)
	return results
}

func (scenario *scenario) replaceSite(siteIndex int) {
	scenario.t.Helper()
	scenario.Destroy(scenario.ListSiteNodes(siteIndex)...)
	scenario.network.faults = nil
	scenario.startNodes(scenario.ListSiteNodes(siteIndex))
	scenario.recoverSite(siteIndex)
}

func (scenario *scenario) settle(options disaster.SettleOptions) disaster.SettleResult {
	scenario.t.Helper()
	result, err := scenario.Settle(options)
	scenario.require(err == nil, "settle: %v", err)
	return result
}

func (scenario *scenario) settleFromHistory() disaster.SettleResult {
	scenario.t.Helper()
	return scenario.settle(disaster.SettleOptions{Lines: scenario.ListLines()})
}

func (scenario *scenario) expectUnavailable(node topology.NodeID, request protocol.Request) protocol.Code {
	scenario.t.Helper()
	call := scenario.submitOnce(node, request)
	scenario.require(call.Response.Code.IsRetryable(), "%v, expected a retryable code", call)
	return call.Response.Code
}

// newCutOffSite has a pool of 90 in three sites, of which one commits what no other will learn.
func newCutOffSite(t *testing.T, seed uint64, hasOrigin bool) (_ *scenario, lostSite, otherSite int) {
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}}, 90)
	if lostSite = scenario.cluster.GetOrigin(showPool).GetSiteIndex(); !hasOrigin {
		lostSite = (lostSite + 1) % 3
	}
	scenario.RunFor(witnessDelay)
	scenario.Partition(scenario.ListSiteNodes(lostSite))
	return scenario, lostSite, (lostSite + 1) % 3
}

func TestSiteThatWasCutOffIsRecoveredAndSettled(t *testing.T) {
	t.Parallel()
	requireSettlementOfCutOffSite(t, 1)
}

// With this seed, the surplus is in flight when the settlement is repeated.
func TestRepeatedSettlementKeepsTheTotalsBalanced(t *testing.T) {
	t.Parallel()
	requireSettlementOfCutOffSite(t, 13)
}

func requireSettlementOfCutOffSite(t *testing.T, seed uint64) {
	for _, hasOrigin := range []bool{true, false} {
		scenario, lostSite, otherSite := newCutOffSite(t, seed, hasOrigin)
		nodes := scenario.ListSiteNodes(lostSite)
		order, hold := makeGrant(scenario.MakeID(lostSite), 10), makeHold(scenario.MakeID(lostSite), 4, time.Hour)
		extended, refund := makeHold(scenario.MakeID(lostSite), 2, time.Second), makeRelease(order.ID, "refund", 3)
		for _, request := range []protocol.Request{
			order, hold, refund, makeHold(scenario.MakeID(lostSite), 5, time.Second),
			extended, {Operation: protocol.OperationExtend, ID: extended.ID, ReleaseID: "a", TTLMillis: time.Hour.Milliseconds()},
		} {
			scenario.expectCode(protocol.CodeOK, lostSite, request)
		}
		scenario.replaceSite(lostSite)

		for _, request := range []protocol.Request{order, refund, makeGrant(scenario.MakeID(lostSite), 1), {Operation: protocol.OperationGetGrant, ID: hold.ID}} {
			scenario.require(scenario.expectUnavailable(nodes[0], request) == protocol.CodeRecovering, "request=%+v is not frozen", request)
		}
		scenario.expectCode(protocol.CodeOK, lostSite, makeGrant(scenario.MakeShardID(topology.ShardID(nodes[1])), 60))
		scenario.expectUnavailable(scenario.ListSiteNodes(otherSite)[0], makeGrant(scenario.MakeID(otherSite), 18))

		expected := []disaster.PoolResult{{Pool: showPool, Allocated: 60, Quarantined: 30, Surplus: 17}}
		for _, isDryRun := range []bool{true, true, false} {
			result := scenario.settle(disaster.SettleOptions{Lines: scenario.ListLines(), IsDryRun: isDryRun})
			scenario.require(slices.Equal(result.Pools, expected) && result.RestoredCount == 4, "result=%+v, expected pools=%+v", result, expected)
		}
		scenario.require(len(scenario.settleFromHistory().Shards) == 0, "the repeated settlement found frozen shards")
		scenario.expectUnits(73, 6)
		scenario.require(scenario.expectCode(protocol.CodeOK, otherSite, refund).Response.Replayed, "the refund was applied again")
		for _, id := range []string{hold.ID, extended.ID} {
			scenario.expectCode(protocol.CodeOK, lostSite, protocol.Request{Operation: protocol.OperationConfirm, ID: id})
		}
		scenario.finish()
	}
}

func TestTwoDestroyedMachinesAreRecoveredFromTheSurvivor(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{5, 3}}, 1000)
	inherited, lost := makeGrant(scenario.MakeShardID(0), 3), makeGrant(scenario.MakeShardID(0), 4)
	scenario.expectCode(protocol.CodeOK, 0, inherited)
	scenario.RunFor(witnessDelay)
	heal := scenario.Partition([]topology.NodeID{0, 1})
	scenario.require(scenario.submitOnce(0, lost).Response.Code == protocol.CodeOK, "two voters did not grant")
	readEvents := func(position uint64) ([]protocol.Event, uint64) {
		page := scenario.submitOnce(0, protocol.Request{Operation: protocol.OperationReadEvents, Query: &protocol.Query{Position: position, PageSize: 10}}).Response.Report.Events
		events, _ := page.DecodeEvents()
		return events, page.NextPosition
	}
	oldEvents, cursor := readEvents(0)
	returnMachines := scenario.Destroy(0, 1)
	heal()
	scenario.startNodes([]topology.NodeID{0, 1})
	scenario.RunFor(witnessDelay)
	for node := range topology.NodeID(3) {
		scenario.require(scenario.Vouch(node, 0) != nil, "node %d accepted a vouch for one log and two empty disks", node)
	}

	for range 2 {
		results := scenario.recoverSite(0)
		var retired []string
		for _, result := range slices.DeleteFunc(results, func(result disaster.ShardResult) bool { return result.Incarnation == 0 }) {
			retired = append(retired, fmt.Sprint(result.Shard, ".", result.Incarnation))
		}
		scenario.require(slices.Equal(retired, []string{"s0/0.1", "s0/4.1"}) && !results[0].KnownUntil.IsZero(), "results=%+v", results)
	}
	replay := scenario.expectCode(protocol.CodeOK, 0, inherited).Response
	scenario.require(replay.Replayed && replay.GrantState == protocol.StateNone, "response=%+v, expected a replay without a state", replay)
	scenario.require(scenario.settleFromHistory().RestoredCount == 1, "expected the import of one call")

	allEvents, _ := readEvents(0)
	newEvents, _ := readEvents(cursor)
	lostIndex := len(oldEvents) - 1
	scenario.require(slices.Equal(allEvents, append(oldEvents[:lostIndex:lostIndex], newEvents...)) && len(newEvents) == 1 && newEvents[0].Position > cursor,
		"events=%+v before the loss, %+v after it, and %+v from the cursor", oldEvents, allEvents, newEvents)

	scenario.RunFor(witnessDelay)
	scenario.beginLoss()
	removeMachines := returnMachines()
	scenario.RunFor(progressDelay)
	scenario.expectUnavailable(0, makeGrant("@s0/0:late", 1))
	removeMachines()
	scenario.resumeStateChecks()
	scenario.finish()
}

func TestSettlementWaitsForARetiredNodeWhichStopsAtItsFirstContact(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{5, 3}}, 1000)
	retired := []topology.NodeID{0, 1}
	scenario.expectCode(protocol.CodeOK, 0, makeGrant("@s0/0:first", 1))
	heal := scenario.Partition(retired)
	scenario.loss.hiddenNodes = retired
	for _, id := range retired {
		scenario.nodes[id].staleCluster = scenario.cluster
	}
	scenario.recoverSite(0)
	scenario.require(scenario.submitOnce(0, makeGrant("@s0/0:behind-the-cut", 2)).Response.Code == protocol.CodeOK, "the retired incarnation does not sell")
	heal()
	scenario.RunFor(progressDelay)
	status, _ := scenario.nodes[0].findReplica(0)
	scenario.require(strings.Contains(status.Problem, "has retired"), "status=%+v, expected a retired replica", status)
	_, err := scenario.Settle(disaster.SettleOptions{Lines: scenario.ListLines()})
	scenario.require(errors.Is(err, disaster.ErrOutdatedNodes) && strings.Contains(err.Error(), "s0-0,s0-1"), "err=%v", err)
	for _, id := range retired {
		scenario.nodes[id].staleCluster = nil
		scenario.nodes[id].process.reloadCluster()
	}
	scenario.settleFromHistory()
	scenario.expectUnits(3, 0)
	scenario.finish()
}

func TestLateEnvelopesOfRetiredIncarnationsAreDropped(t *testing.T) {
	t.Parallel()
	for lostSite := range 2 {
		scenario := newEmptyScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}})
		var repeats []func()
		scenario.network.observePacket = func(from, to topology.NodeID, packet *protocol.Packet) {
			if payload, _ := (&protocol.Packet{Envelopes: packet.Envelopes}).MarshalMsg(nil); len(packet.Envelopes) > 0 {
				repeats = append(repeats, func() { scenario.nodes[to].receivePacket(from, payload) })
			}
		}
		scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: 20})
		scenario.network.observePacket = nil
		scenario.replaceSite(lostSite)
		scenario.settleFromHistory()
		for _, repeat := range repeats {
			repeat()
		}
		scenario.finish()
	}
}

func TestSettlementCountsHandoffs(t *testing.T) {
	t.Parallel()
	for bits := range 4 {
		isApplied, losesHome := bits&1 != 0, bits&2 != 0
		t.Run(fmt.Sprintf("isApplied=%t losesHome=%t", isApplied, losesHome), func(t *testing.T) {
			resale := newResale(t, 1)
			id, lostSite := resale.MakeHomedID(resale.home), resale.requestSite
			if losesHome {
				lostSite = resale.home.GetSiteIndex()
			}
			resale.expectCode(protocol.CodeOK, resale.home.GetSiteIndex(), makeHold(id, 1, 2*time.Second))
			resale.startRequests(5 * time.Millisecond)
			resale.waitForHandoff(isApplied)
			resale.isStopped = true
			resale.replaceSite(lostSite)
			resale.settleFromHistory()
			resale.finish()
		})
	}
}

func TestInheritedDecreaseCountsOnce(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3, 3}}, 30)
	origin := scenario.cluster.GetOrigin(showPool)
	lostSite := (origin.GetSiteIndex() + 1) % 3
	scenario.expectCode(protocol.CodeOK, lostSite, makeAdjustment(scenario.MakeID(lostSite), -10))
	scenario.RunFor(time.Second)
	_, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.listSiteShards(lostSite), IsForced: true})
	scenario.require(err == nil, "recover: %v", err)
	for _, shard := range scenario.listSiteShards(lostSite) {
		scenario.expectCode(protocol.CodeOK, lostSite, makeGrant(scenario.MakeShardID(shard), 1))
	}
	scenario.RunFor(time.Second)
	var freeUnits int64
	for _, shard := range scenario.cluster.ListShards() {
		freeUnits += scenario.GetFreeUnits(shard, showPool)
	}
	scenario.expectCode(protocol.CodeOK, lostSite, makeGrant(scenario.MakeShardID(origin), freeUnits))
	scenario.settleFromHistory()
	scenario.require(scenario.GetTotals(showPool).Limit == 20 && scenario.committed.getShard(origin).ledger.GetPool(showPool).GetKnownLimit() == 20, "the limit has changed")
	scenario.finish()
}

func TestRefusedSettlementChangesNothing(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	order := makeGrant(scenario.MakeID(lostSite), 10)
	scenario.expectCode(protocol.CodeOK, lostSite, order)
	scenario.replaceSite(lostSite)
	line := makeLine(order)
	diverged := makeNextLine(line, makeRelease(order.ID, "a", 1))
	diverged.State.Version = line.State.Version
	for expected, file := range map[string]disaster.SettleOptions{
		`pool="show" has surplus=-1`:            makeFile(line, makeLine(makeGrant(scenario.MakeID(lostSite), 21))),
		"line=1 has another request":            makeFile(line, makeLine(makeGrant(order.ID, 9))),
		"but line=1 has version=1":              makeFile(line, diverged),
		`line=2: no shard knows pool="unknown"`: makeFile(line, makeLine(makePoolGrant(scenario.MakeID(lostSite), "unknown", 1))),
		`no shard knows pool="misspelled"`:      makePoolFile(disaster.PoolLine{Name: "misspelled"}),
		"was created with limit=90":             makePoolFile(disaster.PoolLine{Name: showPool, HasCreation: true, CreatedLimit: 91}),
		"was not deleted":                       makePoolFile(disaster.PoolLine{Name: showPool, IsDeleted: true}),
		"not in the cluster":                    makeFile(line, makeLine(makeGrant("@nowhere:a", 1))),
	} {
		scenario.expectRefusedSettlement(file, expected)
	}
	scenario.require(scenario.settleFromHistory().RestoredCount == 1, "a refused settlement has imported the order")
	scenario.expectUnits(10, 0)
	scenario.finish()
}

func TestAssumedSalesCanBeReleased(t *testing.T) {
	t.Parallel()
	scenario, lostSite, otherSite := newCutOffSite(t, 4, true)
	scenario.replaceSite(lostSite)
	result := scenario.settle(disaster.SettleOptions{AssumesSold: true})
	scenario.expectUnits(30, 0)
	scenario.expectCode(protocol.CodeSoldOut, otherSite, makeGrant(scenario.MakeID(otherSite), 61))
	scenario.expectCode(protocol.CodeOK, lostSite, makeRelease(result.Pools[0].GrantID, "unsold", 12))
	scenario.expectCode(protocol.CodeOK, otherSite, makeGrant(scenario.MakeID(otherSite), 72))
	scenario.expectCode(protocol.CodeSoldOut, lostSite, makeGrant(scenario.MakeID(lostSite), 1))
}

func TestRecoveryEndsEveryKindOfHalt(t *testing.T) {
	t.Parallel()
	for name, causeHalt := range map[string]func(scenario *scenario, restoreOld func()){
		"damaged WALs": func(scenario *scenario, _ func()) {
			for _, id := range initialVoters {
				names, _ := scenario.nodes[id].fs.List()
				scenario.nodes[id].fs.FlipBit(names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "wal-") })], 8*disk.BlockSize+30, 0)
			}
		},
		"restored volumes": func(_ *scenario, restoreOld func()) { restoreOld() },
		"false vouch": func(scenario *scenario, restoreOld func()) {
			restoreOld()
			heal := scenario.Partition(initialVoters)
			scenario.startNodes(initialVoters)
			scenario.RunFor(time.Second)
			for index := range 9 {
				_ = scenario.Vouch(initialVoters[index/3], topology.ShardID(index%3)) // The grant reports a refusal.
			}
			scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeShardID(scenario.cluster.GetBroker(showPool, 0)), 7))
			scenario.stopAndBackUp((*Simulator).Kill, initialVoters)
			heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 9000)
			scenario.RunFor(witnessDelay)
			restoreOld := scenario.BackUpDisks(initialVoters)
			scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeShardID(0), 5))
			scenario.RunFor(witnessDelay)
			scenario.beginLoss()
			scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
			causeHalt(scenario, restoreOld)
			scenario.startNodes(initialVoters)
			scenario.RunFor(witnessDelay)
			status, _ := scenario.nodes[0].findReplica(0)
			scenario.require(status.IsHalted, "status=%+v, expected a halt", status)
			scenario.recoverSite(0)
			scenario.settleFromHistory()
			scenario.finish()
		})
	}
}
