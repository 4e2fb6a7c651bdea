package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// No response proves the order of the deleted pool. See journal/bug-settlement-applied-call-of-unproven-use.md.
func TestKnownBugUnansweredCallOfAnUnprovenUseGoesToTheNextOrder(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		operation             protocol.Operation
		hasIneffectiveAttempt bool
	}{
		"release":              {protocol.OperationRelease, false},
		"cancel":               {protocol.OperationCancel, false},
		"cancel_after_attempt": {protocol.OperationCancel, true},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "and remaining=3", func(t *testing.T) {
				scenario, _, restoreDisks := newFridayOrder(t, 1)
				id := scenario.MakeID(0)
				var lines []disaster.RecordedCall
				if test.hasIneffectiveAttempt {
					lines = append(lines, makeUnansweredCall(makeGrant(id, 3)))
				}
				erased := makeUnansweredCall(scenario.recordWrite(0, makePoolGrant(id, "friday", 3)).Request)
				call := makeUnansweredCall(scenario.recordWrite(0, protocol.Request{Operation: test.operation, ID: id}).Request)
				deletion, order := scenario.recordWrite(0, makeForcedDeletion("friday")), scenario.recordWrite(0, makeGrant(id, 3))
				scenario.rollBackSite(restoreDisks)
				scenario.settle(makeFile(append(lines, erased, call, deletion, order)...))
				scenario.expectOrder(id, protocol.StateConfirmed, 3)
			})
		})
	}
}

// The file has one line per write, so the order's line is that of its retry. The first line had no effect.
func TestUnansweredReleaseAfterADeletionGoesToTheNextOrder(t *testing.T) {
	scenario, _, restoreDisks := newFridayOrder(t, 1)
	id := scenario.MakeID(0)
	deletion, order := scenario.recordWrite(0, makeForcedDeletion("friday")), scenario.recordWrite(0, makeGrant(id, 3))
	release := makeUnansweredCall(scenario.recordWrite(0, makeRelease(id, "refund", 1)).Request)
	scenario.rollBackSite(restoreDisks)
	scenario.settle(makeFile(makeUnansweredCall(makePoolGrant(id, "friday", 3)), deletion, release, order))
	scenario.expectOrder(id, protocol.StateConfirmed, 2)
}
