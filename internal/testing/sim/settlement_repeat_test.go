package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// sealOnlyEnvironment interrupts a settlement after its seal.
type sealOnlyEnvironment struct{ commandEnvironment }

func (environment sealOnlyEnvironment) Execute(calls []disaster.Call) ([]protocol.Response, error) {
	if len(calls) > 0 && calls[0].Request.Query.Recovery.Step == protocol.RecoveryStepSettle {
		return nil, errInterrupted
	}
	return environment.commandEnvironment.Execute(calls)
}

func TestAssumedSaleIsCompletedAfterItsSealAndAnotherRecovery(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3, 3}}, 90)
	for index := range 8 {
		scenario.createPoolAt(1, fmt.Sprint("pool-", index), 30)
	}
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	coordinator := scenario.newCoordinator()
	coordinator.Environment = sealOnlyEnvironment{commandEnvironment{scenario.Simulator}}
	_, err := coordinator.Settle(disaster.SettleOptions{AssumesSold: true})
	scenario.require(errors.Is(err, errInterrupted), "err=%v, expected the interruption", err)
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(1)
	scenario.settle(disaster.SettleOptions{AssumesSold: true})
	scenario.expectUnits(60, 0)
}
