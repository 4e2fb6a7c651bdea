package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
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
