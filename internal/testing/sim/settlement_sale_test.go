package sim

import (
	"fmt"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// loseSaleCalls loses one call per operation with every shard. The ids are lost-0, lost-1 and so on.
func loseSaleCalls(t *testing.T, seed uint64, operations ...protocol.Operation) (_ *scenario, lost []protocol.Request) {
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3}}, 90)
	scenario.RunFor(witnessDelay)
	restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
	for index, operation := range operations {
		lost = append(lost, scenario.expectCode(protocol.CodeOK, 0, scenario.makeSiteSaleCall(operation, fmt.Sprint("lost-", index), 0)).Request)
	}
	scenario.rollBackSite(restoreDisks)
	return scenario, lost
}

func (scenario *scenario) expectAtAllShards(code protocol.Code) {
	scenario.t.Helper()
	scenario.expectAtShards(code, showPool, scenario.cluster.ListShards())
}

func (scenario *scenario) sendSaleCall(operation protocol.Operation, id string, siteIndex int) {
	scenario.t.Helper()
	scenario.expectCode(protocol.CodeOK, siteIndex, scenario.makeSiteSaleCall(operation, id, siteIndex))
}

func makeOpenFile(saleCallIDs ...string) disaster.SettleOptions {
	return makePoolFile(disaster.PoolLine{Name: showPool, Sale: &protocol.SaleCall{IsOpen: true}, SaleCallIDs: saleCallIDs})
}

func TestPoolStaysClosedAfterTheLossOfEverySiteUntilItIsOpened(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		scenario, _ := loseSaleCalls(t, seed, protocol.OperationClosePool)
		scenario.require(scenario.settle(disaster.SettleOptions{IsDryRun: true}).ClosedPoolCount == 1, "the dry run reports no closed pool")
		scenario.settleWithInterruptions(disaster.SettleOptions{}, 0.03*float64(seed))
		scenario.expectAtAllShards(protocol.CodePoolClosed)
		scenario.sendSaleCall(protocol.OperationOpenPool, "reopen", 0)
		scenario.expectAtAllShards(protocol.CodeOK)
	}
}

func TestPoolLineRestoresItsSaleAndKeepsLostCallsFromRunningAgain(t *testing.T) {
	t.Parallel()
	scenario, lost := loseSaleCalls(t, 1, protocol.OperationClosePool, protocol.OperationOpenPool)
	scenario.settleFromHistory()
	scenario.require(scenario.expectCode(protocol.CodeOK, 0, lost[0]).Response.Replayed, "the close has run again")
	scenario.expectAtAllShards(protocol.CodeOK)

	scenario, lost = loseSaleCalls(t, 1, protocol.OperationOpenPool, protocol.OperationClosePool)
	scenario.settleFromHistory()
	scenario.expectCode(protocol.CodeIDConflict, 0, lost[0])
	scenario.expectAtAllShards(protocol.CodePoolClosed)
}

func TestPoolLineRestoresASchedule(t *testing.T) {
	t.Parallel()
	scenario, _ := loseSaleCalls(t, 1)
	scenario.settle(makePoolFile(disaster.PoolLine{Name: showPool, Sale: &protocol.SaleCall{IsSchedule: true, Windows: []protocol.Window{{Channel: "fans"}}}}))
	scenario.expectAtAllShards(protocol.CodePoolClosed)
	presale := makeGrant(scenario.MakeID(0), 1)
	presale.Channel = "fans"
	scenario.expectCode(protocol.CodeOK, 0, presale)
}

func TestCloseSinceTheRecoveryStaysUnlessTheLineHasItsID(t *testing.T) {
	t.Parallel()
	for expected, file := range map[protocol.Code]disaster.SettleOptions{protocol.CodePoolClosed: makeOpenFile("lost-0"), protocol.CodeOK: makeOpenFile("lost-0", "close")} {
		scenario, lost := loseSaleCalls(t, 1, protocol.OperationClosePool)
		scenario.sendSaleCall(protocol.OperationClosePool, "close", 0)
		scenario.expectCode(protocol.CodeOK, 0, lost[0])
		scenario.settleWithInterruptions(file, 0.05)
		scenario.expectAtAllShards(expected)
	}
}

func TestRepeatWithAnotherFileReplacesTheSaleOfAnInterruptedSettlement(t *testing.T) {
	t.Parallel()
	scenario, _ := loseSaleCalls(t, 1)
	for _, file := range []disaster.SettleOptions{{}, makeOpenFile(), {}} {
		scenario.settleUntilStep(file, protocol.RecoveryStepActivate)
	}
	scenario.settle(makeOpenFile())
	scenario.expectAtAllShards(protocol.CodeOK)
}

// The close starts the added site's part of the pool, so that site is no survivor.
func TestRepeatOfALostOpenAtAnAddedSiteUndoesNoClose(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		scenario, _ := loseSaleCalls(t, seed+1, protocol.OperationOpenPool)
		addedSite := scenario.AddSite(3)
		scenario.finishGrowth()
		scenario.sendSaleCall(protocol.OperationClosePool, "close", 0)
		scenario.submitOnce(scenario.ListSiteNodes(addedSite)[0], scenario.makeSiteSaleCall(protocol.OperationOpenPool, "lost-0", addedSite))
		scenario.settleWithInterruptions(makeOpenFile("lost-0"), 0.02*float64(seed))
		scenario.expectAtAllShards(protocol.CodePoolClosed)
	}
}

// A frozen shard that stamped the repeat would put it above the close.
func TestRepeatOfALostOpenUndoesNoLaterClose(t *testing.T) {
	t.Parallel()
	for _, file := range []disaster.SettleOptions{makeOpenFile("lost-0"), makePoolFile(disaster.PoolLine{Name: showPool, SaleCallIDs: []string{"lost-0", "close"}})} {
		scenario, lost := loseSaleCalls(t, 1, protocol.OperationOpenPool)
		scenario.RunFor(witnessDelay)
		scenario.sendSaleCall(protocol.OperationClosePool, "close", 0)
		scenario.require(scenario.expectUnavailable(0, lost[0]) == protocol.CodeRecovering, "the repeat of the open was not deferred")
		scenario.settle(file)
		scenario.expectCode(protocol.CodeIDConflict, 0, lost[0])
		scenario.expectAtAllShards(protocol.CodePoolClosed)
	}
}

// Site 1 is recovered twice, so the frozen site 0 has a lower recovery number without being a survivor.
func TestRepeatOfALostOpenUndoesNoCloseAfterASecondRecovery(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	scenario.RunFor(witnessDelay)
	nodes := scenario.cluster.ListNodes()
	restoreDisks := scenario.BackUpDisks(nodes)
	open := scenario.expectCode(protocol.CodeOK, 1, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 1)).Request
	scenario.Destroy(nodes...)
	restoreDisks()
	scenario.startNodes(nodes)
	_, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.cluster.ListShards(), IsForced: true, AcceptsLoss: true})
	scenario.require(err == nil, "recover: %v", err)
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(1)
	scenario.RunFor(witnessDelay)
	scenario.sendSaleCall(protocol.OperationClosePool, "close", 1)
	scenario.submitOnce(scenario.ListSiteNodes(1)[0], open)
	scenario.settle(makeOpenFile("open"))
	scenario.expectCode(protocol.CodeIDConflict, 1, open)
	scenario.expectAtAllShards(protocol.CodePoolClosed)
}

func TestReplayOfAnInheritedCallDoesNotReplaceTheSaleOfTheLine(t *testing.T) {
	t.Parallel()
	for inherited, expected := range map[protocol.Operation]protocol.Code{protocol.OperationOpenPool: protocol.CodePoolClosed, protocol.OperationClosePool: protocol.CodeOK} {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
		scenario.sendSaleCall(inherited, "inherited", 0)
		scenario.RunFor(witnessDelay)
		scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0)))
		scenario.RunFor(witnessDelay)
		scenario.sendSaleCall(inherited, "inherited", 0)
		scenario.settle(makePoolFile(disaster.PoolLine{Name: showPool, Sale: &protocol.SaleCall{IsOpen: expected == protocol.CodeOK}, SaleCallIDs: []string{"lost"}}))
		scenario.sendSaleCall(inherited, "inherited", 0)
		scenario.expectAtAllShards(expected)
	}
}

func TestSurvivorsSaleStaysInForceWithoutALine(t *testing.T) {
	t.Parallel()
	for _, isAdded := range []bool{false, true} {
		shardCounts := map[bool][]int{false: {3, 3}, true: {3}}[isAdded]
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: shardCounts}, 90)
		if isAdded { // It has every finished call once it has sold units.
			scenario.AddSite(3)
			scenario.finishGrowth()
			scenario.expectAtShards(protocol.CodeOK, showPool, scenario.listSiteShards(1))
		}
		scenario.sendSaleCall(protocol.OperationClosePool, "close", 0)
		scenario.sendSaleCall(protocol.OperationOpenPool, "open", 1)
		scenario.RunFor(witnessDelay)
		scenario.replaceSite(0)
		scenario.require(scenario.settle(disaster.SettleOptions{}).ClosedPoolCount == 0, "isAdded=%t: the settlement has closed the pool", isAdded)
		scenario.expectAtAllShards(protocol.CodeOK)
	}
}
