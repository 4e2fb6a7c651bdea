package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// The first attempt of the second grant finds the id in use, but gets no response.
func TestUnansweredGrantAttributesNoReleaseAcrossACompactedDeletion(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	id := scenario.MakeID(0)
	scenario.createPoolAt(0, "friday", 10)
	// No record of id remains, as after a compaction.
	scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(scenario.MakeShardID(scenario.getHome(id)), "friday", 2))
	deletion := scenario.recordWrite(0, makeForcedDeletion("friday"))
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	attempt, release, grant := makeUnansweredCall(makeGrant(id, 3)), makeLine(makeRelease(id, "refund", 1), nil), makeLine(makeGrant(id, 3), nil)
	scenario.expectRefusedSettlement(makeFile(attempt, release, deletion, grant), "is ambiguous")
	scenario.expectRefusedSettlement(makeFile(release, attempt, deletion, grant), "is ambiguous")
	scenario.settle(makeFile(deletion, attempt, release, grant))
	scenario.expectOrder(id, protocol.StateConfirmed, 2)
}

// newDeletedChoice returns the lines of a released choice whose pools are deleted. Its home has never had a part of "saturday".
func newDeletedChoice(t *testing.T, pools ...string) (_ *scenario, id string, lines []disaster.RecordedCall) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	scenario.cluster.EventRetention = time.Hour
	for _, pool := range pools {
		scenario.createPoolAt(0, pool, 10)
	}
	for id == "" || scenario.getHome(id) == scenario.cluster.GetOrigin("saturday") {
		id = scenario.MakeID(0)
	}
	lines = append(lines, scenario.recordWrite(0, makeChoice(id, 2, 2, pools...)), scenario.recordWrite(0, makeRelease(id, "", 0)))
	for _, pool := range pools {
		lines = append(lines, scenario.recordWrite(0, makeForcedDeletion(pool)))
	}
	scenario.RunFor(witnessDelay)
	return scenario, id, lines
}
