package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// stepInterrupter interrupts a settlement before step.
type stepInterrupter struct {
	commandEnvironment
	step protocol.RecoveryStep
}

func (environment stepInterrupter) Execute(calls []disaster.Call) ([]protocol.Response, error) {
	if len(calls) > 0 && calls[0].Request.Query.Recovery.Step == environment.step {
		return nil, errInterrupted
	}
	return environment.commandEnvironment.Execute(calls)
}

func (scenario *scenario) settleUntilStep(options disaster.SettleOptions, step protocol.RecoveryStep) {
	scenario.t.Helper()
	coordinator := scenario.newCoordinator()
	coordinator.Environment = stepInterrupter{commandEnvironment{scenario.Simulator}, step}
	_, err := coordinator.Settle(options)
	scenario.require(errors.Is(err, errInterrupted), "err=%v, expected an interruption", err)
}

func TestSealedShardTakesNoLineThatNeedsUnits(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	order, omitted := scenario.recordWrite(lostSite, makeGrant(scenario.MakeID(lostSite), 5)), scenario.recordWrite(lostSite, makeGrant(scenario.MakeID(lostSite), 2))
	scenario.replaceSite(lostSite)
	scenario.settleUntilStep(makeFile(order), protocol.RecoveryStepActivate)
	scenario.expectRefusedSettlement(makeFile(order, omitted), "has begun to free the surplus")
	scenario.settle(makeFile(makeNextLine(order, makeRelease(order.Request.ID, "refund", 1))))
	scenario.expectLimitAndUnallocated(showPool, 90, 86)
}

func TestAssumedSaleIsCompletedAfterItsSealAndAnotherRecovery(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3, 3}}, 90)
	for index := range 8 {
		scenario.createPoolAt(1, fmt.Sprint("pool-", index), 30)
	}
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	scenario.settleUntilStep(disaster.SettleOptions{AssumesSold: true}, protocol.RecoveryStepSettle)
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(1)
	scenario.settle(disaster.SettleOptions{AssumesSold: true})
	scenario.expectUnits(60, 0)
}

// The event retention is 0 here, so only the freeze keeps the records that the repeat compares with its lines.
func TestSettlementIsRepeatableLongAfterItsOwnDeletion(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	scenario.createPoolAt(0, "friday", 10)
	order := scenario.recordWrite(0, makePoolGrant(scenario.MakeID(0), "friday", 3))
	scenario.RunFor(witnessDelay)
	scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0)))
	file := makeFile(makeNextLine(order, makeRelease(order.Request.ID, "refund", 1)))
	file.Lines.Pools = []disaster.PoolLine{{Name: "friday", IsDeleted: true}}
	scenario.settleUntilStep(file, protocol.RecoveryStepActivate)
	scenario.RunFor(time.Minute)
	scenario.require(scenario.settle(file).RestoredCount == 0, "the repeat has restored the order again")
	scenario.expectCode(protocol.CodePoolNotFound, 0, order.Request)
}
