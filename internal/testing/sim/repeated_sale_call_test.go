package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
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

// The open's first response is lost, so the file lists its replay after the close.
func TestReplayOfAnInheritedOpenUndoesNoCloseInTheSettlement(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	open := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0))
	scenario.RunFor(witnessDelay)
	scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0)))
	scenario.RunFor(witnessDelay)
	closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
	scenario.settle(makeFile(closing, scenario.recordWrite(0, open.Request)))
	scenario.expectAtShards(protocol.CodePoolClosed, showPool, scenario.cluster.ListShards())
}

// loseCallBeforeReplay returns the lines of a lost call, and of the later replay of an inherited one.
func loseCallBeforeReplay(t *testing.T, inheritedOperation, lostOperation protocol.Operation) (_ *scenario, lost, replay disaster.RecordedCall) {
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	inherited := scenario.recordWrite(0, scenario.makeSiteSaleCall(inheritedOperation, "inherited", 0))
	scenario.RunFor(witnessDelay)
	restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
	lost = scenario.recordWrite(0, scenario.makeSiteSaleCall(lostOperation, "lost", 0))
	scenario.rollBackSite(restoreDisks)
	scenario.RunFor(witnessDelay)
	return scenario, lost, scenario.recordWrite(0, inherited.Request)
}

func TestReplayOfAnInheritedOpenSupersedesNoLostClose(t *testing.T) {
	t.Parallel()
	scenario, lost, replay := loseCallBeforeReplay(t, protocol.OperationOpenPool, protocol.OperationClosePool)
	scenario.settle(makeFile(lost, replay))
	scenario.expectAtShards(protocol.CodePoolClosed, showPool, scenario.cluster.ListShards())
}

func TestReplayOfAnInheritedCloseSupersedesNoLostOpen(t *testing.T) {
	t.Parallel()
	scenario, lost, replay := loseCallBeforeReplay(t, protocol.OperationClosePool, protocol.OperationOpenPool)
	scenario.expectRefusedSettlement(makeFile(lost, replay), `line=1 id="lost" is ambiguous`)
	scenario.settle(makeFile(makeUnansweredCall(replay.Request), lost, replay))
	scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
}

func TestReplayOfAnOpenUndoesNoCloseAfterASecondRecovery(t *testing.T) {
	t.Parallel()
	scenario, open, _ := repeatOpenAfterSecondRecovery(t)
	closing := scenario.recordWrite(1, scenario.makeSiteSaleCall(protocol.OperationClosePool, "second-close", 1))
	repeat := scenario.submitOnce(scenario.ListSiteNodes(1)[0], open.Request)
	scenario.settle(makeFile(open, closing, makeLine(open.Request, &repeat.Response)))
	scenario.require(scenario.expectCode(protocol.CodeOK, 1, open.Request).Response.Replayed, "the open has executed again")
	scenario.expectAtShards(protocol.CodePoolClosed, showPool, scenario.cluster.ListShards())
}

// repeatOpenAfterSecondRecovery loses an open with every site. Site 1 is recovered once more, so the frozen site 0
// has a lower recovery number. Site 1 gets a close, and then the repeat of the open.
func repeatOpenAfterSecondRecovery(t *testing.T) (_ *scenario, open, closing disaster.RecordedCall) {
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	scenario.RunFor(witnessDelay)
	nodes := scenario.cluster.ListNodes()
	restoreDisks := scenario.BackUpDisks(nodes)
	open = scenario.recordWrite(1, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 1))
	scenario.Destroy(nodes...)
	restoreDisks()
	scenario.startNodes(nodes)
	_, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.cluster.ListShards(), IsForced: true, AcceptsLoss: true})
	scenario.require(err == nil, "recover: %v", err)
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(1)
	scenario.RunFor(witnessDelay)
	closing = scenario.recordWrite(1, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 1))
	scenario.submitOnce(scenario.ListSiteNodes(1)[0], open.Request)
	return scenario, open, closing
}

func TestRepeatOfALostOpenUndoesNoListedCloseAfterASecondRecovery(t *testing.T) {
	t.Parallel()
	scenario, open, closing := repeatOpenAfterSecondRecovery(t)
	scenario.settle(makeFile(open, closing))
	scenario.expectAtShards(protocol.CodePoolClosed, showPool, scenario.cluster.ListShards())
}

func TestRepeatOfALostOpenUndoesNoUnlistedCloseAfterASecondRecovery(t *testing.T) {
	t.Parallel()
	scenario, open, _ := repeatOpenAfterSecondRecovery(t)
	scenario.settle(makeFile(open))
	scenario.expectAtShards(protocol.CodePoolClosed, showPool, scenario.cluster.ListShards())
}

func TestRepeatOfALostCloseUndoesNoNewOpenAfterASecondRecovery(t *testing.T) {
	t.Parallel()
	scenario, _, _ := repeatOpenAfterSecondRecovery(t)
	// No shard has this close, as if it were lost.
	lost := makeLine(scenario.makeSiteSaleCall(protocol.OperationClosePool, "lost", 1), nil)
	open := scenario.makeSiteSaleCall(protocol.OperationOpenPool, "new", 1)
	attempt := scenario.submitOnce(scenario.ListSiteNodes(1)[0], open)
	scenario.recordWrite(1, lost.Request)
	scenario.settle(makeFile(lost, makeLine(open, &attempt.Response)))
	scenario.recordWrite(1, open)
	scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
}

// See journal/bug-repeated-sale-call-before-settlement.md. The file lacks the open's unanswered first attempt.
func TestKnownBugReplayOfALostOpenWithoutItsFirstAttemptUndoesALostClose(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the pool sells", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
		scenario.RunFor(witnessDelay)
		restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
		open := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0))
		closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
		scenario.rollBackSite(restoreDisks)
		scenario.settle(makeFile(closing, open))
		scenario.require(scenario.Execute(0, makeGrant(scenario.MakeID(0), 1)).Response.Code != protocol.CodeOK, "the pool sells")
	})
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

// See journal/bug-repeated-sale-call-before-settlement.md. The same file results if the close's first attempt is dropped.
func TestKnownBugReplayOfALostCloseUndoesALostOpen(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "pool_closed replayed=false, expected ok", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
		scenario.RunFor(witnessDelay)
		restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
		closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
		open := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0))
		replay := scenario.recordWrite(0, closing.Request)
		scenario.rollBackSite(restoreDisks)
		scenario.settle(makeFile(makeUnansweredCall(closing.Request), open, replay))
		scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
	})
}

// Each side of a cut stamps the id with other parameters, and the merge keeps those of the lower stamp.
func TestSaleCallGetsNoConflictBeforeItsStampIsFinal(t *testing.T) {
	scenario := newCheckout(t, 90)
	scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
	scenario.Partition(scenario.ListSiteNodes(2))
	scenario.RunFor(2 * time.Second)
	scenario.expectPendingSites(scenario.makeSiteSaleCall(protocol.OperationOpenPool, "incident", 0), 2)
	scenario.RunFor(2 * time.Second)
	open, closing := scenario.makeSiteSaleCall(protocol.OperationOpenPool, "incident", 2), scenario.makeSiteSaleCall(protocol.OperationClosePool, "incident", 2)
	scenario.expectPendingSites(closing, 0, 1)
	repeat := scenario.submitOnce(scenario.GetLeader(open.Query.Shard), open)
	scenario.require(repeat.Response.Code.IsRetryable() && repeat.Response.Report == nil, "%v, expected a retryable code without pending sites", repeat)
	scenario.Heal()
	scenario.expectCode(protocol.CodeOK, 2, open)
	scenario.expectCode(protocol.CodeIDConflict, 2, closing)
}
