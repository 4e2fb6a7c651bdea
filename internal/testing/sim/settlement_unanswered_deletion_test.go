package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-settlement-refuses-reuse-after-unanswered-deletion.md.
func TestKnownBugReusedIDProvesNoUnansweredDeletion(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "other parameters", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
		scenario.createPoolAt(0, "friday", 10)
		id := scenario.MakeID(0)
		first := scenario.recordWrite(0, makePoolGrant(id, "friday", 2))
		scenario.RunFor(witnessDelay)
		restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
		deletion := scenario.recordWrite(0, makeForcedDeletion("friday"))
		second := scenario.recordWrite(0, makeGrant(id, 3))
		scenario.rollBackSite(restoreDisks)
		answered := makeFile(first, deletion, second)
		answered.IsDryRun = true
		_, err := scenario.Settle(answered)
		scenario.require(err == nil, "the file with the deletion's success is refused")
		scenario.settle(makeFile(first, makeUnansweredCall(deletion.Request), second))
	})
}
