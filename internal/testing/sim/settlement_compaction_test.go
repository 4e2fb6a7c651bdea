package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// unactivatedEnvironment interrupts a settlement before its last step.
type unactivatedEnvironment struct{ commandEnvironment }

func (environment unactivatedEnvironment) Execute(calls []disaster.Call) ([]protocol.Response, error) {
	if calls[0].Request.Query.Recovery.Step == protocol.RecoveryStepActivate {
		return nil, errInterrupted
	}
	return environment.commandEnvironment.Execute(calls)
}

func TestSettlementIsRepeatableAfterTheCompactionOfItsOwnDeletion(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	scenario.createPoolAt(0, "friday", 10)
	hold := makePoolGrant(scenario.MakeID(0), "friday", 3)
	hold.TTLMillis = time.Hour.Milliseconds()
	scenario.expectCode(protocol.CodeOK, 0, hold)
	scenario.RunFor(witnessDelay)
	scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0)))
	options := makeFile(makeLine(protocol.Request{Operation: protocol.OperationConfirm, ID: hold.ID}, nil), makeLine(makeRelease(hold.ID, "refund", 1), nil),
		makeLine(protocol.Request{Operation: protocol.OperationRelease, ID: hold.ID, ReleaseID: "item", Pool: "friday", Quantity: 1}, nil), makeLine(makeForcedDeletion("friday"), nil))
	coordinator := scenario.newCoordinator()
	coordinator.Environment = unactivatedEnvironment{commandEnvironment{scenario.Simulator}}
	_, err := coordinator.Settle(options)
	scenario.require(errors.Is(err, errInterrupted), "err=%v, expected an interruption", err)
	scenario.RunFor(time.Minute)

	missing := options
	missing.Calls = append(missing.Calls, makeLine(protocol.Request{Operation: protocol.OperationRelease, ID: scenario.MakeID(0), Pool: showPool}, nil))
	scenario.expectRefusedSettlement(missing, "neither the shard nor the file")
	scenario.settle(options)
	scenario.expectCode(protocol.CodePoolNotFound, 0, makePoolGrant(scenario.MakeID(0), "friday", 1))
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 90))
}
