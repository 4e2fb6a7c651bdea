package sim

import (
	"errors"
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
	if calls[0].Request.Query.Recovery.Step == environment.step {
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
	coordinator.Environment = stepInterrupter{commandEnvironment{scenario.Simulator}, protocol.RecoveryStepActivate}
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

// The interrupted run imports the tombstone and only the first id, as the first of several requests does.
func TestRepeatedSettlementKeepsAnErasedReleaseFromAReusedID(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	scenario.createPoolAt(0, "friday", 10)
	prefix := scenario.cluster.FormatIDPrefix(scenario.listSiteShards(0)[0])
	ids := []string{prefix + "first", prefix + "second"}
	for _, id := range ids {
		scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(id, "friday", 3))
	}
	scenario.RunFor(witnessDelay)
	scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0)))
	lines := []disaster.RecordedCall{makeLine(makeRelease(ids[1], "refund", 1), nil), makeLine(makeForcedDeletion("friday"), nil),
		makeLine(makeGrant(ids[0], 3), nil), makeLine(makeGrant(ids[1], 3), nil)}
	coordinator := scenario.newCoordinator()
	coordinator.Environment = stepInterrupter{commandEnvironment{scenario.Simulator}, protocol.RecoveryStepSeal}
	_, err := coordinator.Settle(makeFile(lines[1:3]...))
	scenario.require(errors.Is(err, errInterrupted), "err=%v, expected an interruption", err)
	scenario.RunFor(time.Minute)
	scenario.settle(makeFile(lines...))
	scenario.expectOrder(ids[1], protocol.StateConfirmed, 3)
}
