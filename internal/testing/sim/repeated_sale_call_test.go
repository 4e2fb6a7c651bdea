package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

func TestRepeatOfALostOpenUndoesNoLaterClose(t *testing.T) {
	t.Parallel()
	for _, listsClose := range []bool{true, false} {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
		scenario.RunFor(witnessDelay)
		restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
		open := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0))
		scenario.rollBackSite(restoreDisks)
		scenario.RunFor(witnessDelay)
		file := makeFile(open, scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0)))
		scenario.submitOnce(0, open.Request)
		if !listsClose {
			file = makeFile(open)
		}
		scenario.settle(file)
		scenario.require(scenario.expectCode(protocol.CodeOK, 0, open.Request).Response.Replayed, "the open has executed again")
		scenario.expectCode(protocol.CodePoolClosed, 0, makeGrant(scenario.MakeID(0), 1))
	}
}

func TestRepeatOfALostCloseUndoesNoLaterOpen(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	scenario.RunFor(witnessDelay)
	restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
	closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
	open := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0))
	scenario.rollBackSite(restoreDisks)
	scenario.RunFor(witnessDelay)
	scenario.settle(makeFile(closing, open, scenario.recordWrite(0, closing.Request)))
	scenario.RunFor(time.Second)
	for _, shard := range scenario.listSiteShards(0) {
		scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeShardID(shard), 1))
	}
}

// See journal/bug-repeated-sale-call-before-settlement.md.
func TestKnownBugRepeatOfALostCloseIsNoReplayBeforeTheSettlement(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected a replay", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
		scenario.RunFor(witnessDelay)
		restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
		closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
		scenario.rollBackSite(restoreDisks)
		scenario.RunFor(witnessDelay)
		repeat := scenario.submitOnce(0, closing.Request)
		scenario.require(repeat.Response.Replayed || repeat.Response.Code.IsRetryable(), "%v, expected a replay", repeat)
	})
}
