package sim

import (
	"fmt"
	"runtime/metrics"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-settlement-forgets-scoped-cancel.md.
func TestKnownBugSettlementForgetsTheCancelOfAnotherScope(t *testing.T) {
	t.Parallel()
	for _, hasInheritedClosure := range []bool{false, true} {
		t.Run(fmt.Sprint("hasInheritedClosure=", hasInheritedClosure), func(t *testing.T) {
			knownbug.ExpectFailure(t, "expected a replay of the cancel", func(t *testing.T) {
				scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
				id := scenario.MakeID(0)
				if hasInheritedClosure {
					scenario.expectCode(protocol.CodeGrantNotFound, 0, restrictToOtherPools(protocol.Request{Operation: protocol.OperationConfirm, ID: id}))
				}
				scenario.RunFor(witnessDelay)
				scenario.dropCopyMessages(0)
				cancel := restrictToOtherPools(makeCancel(id))
				options := makeSharedFile(makeLine(makeCancel(id), scenario.recordWrite(0, cancel).Response), scenario.recordWrite(0, makeGrant(id, 2)))
				scenario.require(scenario.Execute(0, cancel).Response.Replayed, "id=%q has no saved cancel before the loss", id)
				scenario.network.observePacket = nil
				scenario.replaceSite(0)
				scenario.settle(options)
				repeat := scenario.Execute(0, cancel)
				scenario.expectOrder(id, protocol.StateConfirmed, 2)
				scenario.require(repeat.Response.Code == protocol.CodeOK && repeat.Response.Replayed, "%v, expected a replay of the cancel", repeat)
			})
		})
	}
}

// The simulator charges no time for an import, so allocated bytes measure a step's work. ExpectFailure runs no other test in that
// process. See journal/bug-settlement-of-many-calls.md.
func TestKnownBugDryRunOfOneIDIsOneStep(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected a bound that is independent of releaseCount", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 100_000)
		scenario.RunFor(witnessDelay)
		scenario.replaceSite(0)
		id := scenario.MakeID(0)
		measureLargestStep := func(releaseCount int) (maxStepBytes uint64) {
			lines := []disaster.RecordedCall{makeLine(makeGrant(id, 40_000), nil)}
			for index := range releaseCount {
				lines = append(lines, makeLine(makeRelease(id, fmt.Sprint(index), 1), nil))
			}
			coordinator, options := scenario.newCoordinator(), makeFile(lines...)
			coordinator.Environment, options.IsDryRun = stepMeasuringEnvironment{commandEnvironment{scenario.Simulator}, &maxStepBytes}, true
			_, err := coordinator.Settle(options)
			scenario.require(err == nil, "dry run: %v", err)
			return maxStepBytes
		}
		smallBytes, largeBytes := measureLargestStep(5000), measureLargestStep(40_000)
		scenario.require(largeBytes < 2*smallBytes, "maxStepBytes=%d for 8 times the calls of maxStepBytes=%d, expected a bound that is independent of releaseCount", largeBytes, smallBytes)
	})
}

// stepMeasuringEnvironment records the most bytes that one simulated event has allocated during a command's request.
type stepMeasuringEnvironment struct {
	commandEnvironment
	maxStepBytes *uint64
}

func (environment stepMeasuringEnvironment) Execute(calls []disaster.Call) ([]protocol.Response, error) {
	responses, pendingCount := make([]protocol.Response, len(calls)), len(calls)
	for index, call := range calls {
		environment.Submit(call.Node, call.Request, func(done *Call) { responses[index], pendingCount = done.Response, pendingCount-1 })
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	environment.runUntil(maxResponseTime, func() bool {
		previousBytes := samples[0].Value.Uint64()
		metrics.Read(samples)
		*environment.maxStepBytes = max(*environment.maxStepBytes, samples[0].Value.Uint64()-previousBytes)
		return pendingCount == 0
	})
	return responses, environment.err
}
