package sim

import (
	"errors"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// makePendingClose returns the line of a close that no shard has, as if a lost site had saved it during a cut.
func (scenario *scenario) makePendingClose(siteIndex int) disaster.RecordedCall {
	return makeLine(scenario.makeSiteSaleCall(protocol.OperationClosePool, "pending", siteIndex), &protocol.Response{Code: protocol.CodeOK})
}

func TestListedPendingCloseReachesTheSurvivingSite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		scenario, lostSite := newScenario(t, Config{Seed: seed + 1, ShardCounts: []int{3, 3}}, 90), int(seed%2)
		scenario.RunFor(witnessDelay)
		scenario.replaceSite(lostSite)
		err := errInterrupted
		for scenario.loss.interruptProbability = 0.02 * float64(seed/2); errors.Is(err, errInterrupted); scenario.loss.interruptProbability *= 0.8 {
			_, err = scenario.Settle(makeFile(scenario.makePendingClose(lostSite)))
		}
		scenario.require(err == nil, "settle: %v", err)
		scenario.expectAtShards(protocol.CodePoolClosed, showPool, scenario.cluster.ListShards())
	}
}

func TestPendingCloseUndoesNoOpenOfASurvivingSite(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	open := scenario.recordWrite(1, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 1))
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	for _, openLine := range []disaster.RecordedCall{open, makeUnansweredCall(open.Request)} {
		scenario.expectRefusedSettlement(makeFile(scenario.makePendingClose(0), openLine), `line=1 id="pending" is ambiguous`)
	}
	scenario.settle(makeFile(open))
	scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
}

func TestCloseThatAnEarlierSettlementOmittedUndoesNoLaterOpen(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	scenario.RunFor(witnessDelay)
	restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
	closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
	scenario.rollBackSite(restoreDisks)
	scenario.settle(makeFile())
	open := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0))
	scenario.RunFor(witnessDelay)
	scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0)))
	scenario.expectRefusedSettlement(makeFile(closing, open), `line=1 id="close" is ambiguous`)
	scenario.settle(makeFile(open))
	scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
}

// The open's first attempt got no response, so its success can be a replay that followed the close.
func TestReplayOfALostOpenUndoesNoLostClose(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	scenario.RunFor(witnessDelay)
	restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
	open := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0))
	closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
	replay := scenario.recordWrite(0, open.Request)
	scenario.rollBackSite(restoreDisks)
	scenario.settle(makeFile(makeUnansweredCall(open.Request), closing, replay))
	scenario.expectAtShards(protocol.CodePoolClosed, showPool, scenario.cluster.ListShards())
}

// The close is never in force after its restoration. Its repeat before the first settlement has a stamp above that of the open.
func TestSecondTotalLossInheritsACallThatTheFirstSettlementSuperseded(t *testing.T) {
	t.Parallel()
	for _, repeatsClose := range []bool{false, true} {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
		scenario.RunFor(witnessDelay)
		restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
		closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
		file := makeFile(closing, scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0)))
		if scenario.rollBackSite(restoreDisks); repeatsClose {
			scenario.recordWrite(0, closing.Request)
		}
		scenario.settle(file)
		scenario.RunFor(witnessDelay)
		if scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0))); repeatsClose {
			file = makeFile()
		}
		scenario.settle(file)
		scenario.require(scenario.expectCode(protocol.CodeOK, 0, closing.Request).Response.Replayed, "the close has executed again")
		scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
	}
}

// addSiteAfterLostOpen loses an open with every shard. The site that is then added is not frozen, and gets a part of the pool with the close.
func addSiteAfterLostOpen(t *testing.T, seed uint64) (_ *scenario, addedSite int, open, closing disaster.RecordedCall) {
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3}}, 90)
	scenario.RunFor(witnessDelay)
	restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
	open = scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0))
	scenario.rollBackSite(restoreDisks)
	addedSite = scenario.AddSite(3)
	scenario.finishGrowth()
	return scenario, addedSite, open, scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
}

func TestRepeatOfALostOpenAtAnAddedSiteUndoesNoClose(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		scenario, addedSite, open, closing := addSiteAfterLostOpen(t, seed+1)
		repeat := scenario.recordWrite(addedSite, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", addedSite))
		file := [...]disaster.SettleOptions{makeFile(open), makeFile(open, closing, repeat)}[seed%2]
		err := errInterrupted
		for scenario.loss.interruptProbability = 0.02 * float64(seed/2); errors.Is(err, errInterrupted); scenario.loss.interruptProbability *= 0.8 {
			_, err = scenario.Settle(file)
		}
		scenario.require(err == nil, "settle: %v", err)
		scenario.expectAtShards(protocol.CodePoolClosed, showPool, scenario.cluster.ListShards())
	}
}

func TestNewOpenAtAnAddedSiteStaysInForce(t *testing.T) {
	t.Parallel()
	scenario, addedSite, open, closing := addSiteAfterLostOpen(t, 1)
	newOpen := scenario.recordWrite(addedSite, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "new", addedSite))
	scenario.settle(makeFile(open, closing, newOpen))
	scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
}

// The map version of the recovery already has the site, as if that had survived.
func TestRepeatOfALostOpenAtASiteListedBeforeTheLossUndoesNoClose(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		scenario := newScenario(t, Config{Seed: seed + 1, ShardCounts: []int{3}}, 90)
		scenario.RunFor(witnessDelay)
		restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
		open := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0))
		addedSite := scenario.AddSite(3)
		scenario.rollBackSite(restoreDisks)
		scenario.finishGrowth()
		closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
		repeat := scenario.recordWrite(addedSite, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", addedSite))
		scenario.settle([...]disaster.SettleOptions{makeFile(open), makeFile(open, closing, repeat)}[seed])
		scenario.expectAtShards(protocol.CodePoolClosed, showPool, scenario.cluster.ListShards())
	}
}

// The file begins after the first close.
func TestOpenAtASurvivingAddedSiteStaysInForce(t *testing.T) {
	t.Parallel()
	for _, opensAfterRecovery := range []bool{false, true} {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
		addedSite := scenario.AddSite(3)
		scenario.finishGrowth()
		scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
		lines := []disaster.RecordedCall{scenario.recordWrite(addedSite, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", addedSite))}
		scenario.RunFor(witnessDelay)
		scenario.replaceSite(0)
		if opensAfterRecovery {
			lines = append(lines, scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "second-close", 0)),
				scenario.recordWrite(addedSite, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "second-open", addedSite)))
		}
		scenario.settle(makeFile(lines...))
		scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
	}
}

// See journal/bug-repeated-sale-call-before-settlement.md.
func TestKnownBugFurtherLossHidesTheRepeatOfALostOpenAtAnAddedSite(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "ok replayed=false, expected pool_closed", func(t *testing.T) {
		scenario, addedSite, open, closing := addSiteAfterLostOpen(t, 1)
		repeat := scenario.recordWrite(addedSite, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", addedSite))
		scenario.RunFor(witnessDelay)
		scenario.replaceSite(0)
		scenario.settle(makeFile(open, closing, repeat))
		scenario.expectAtShards(protocol.CodePoolClosed, showPool, scenario.cluster.ListShards())
	})
}

// See journal/bug-repeated-sale-call-before-settlement.md.
func TestKnownBugRepeatOfALostCloseUndoesANewOpenAtAnAddedSite(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "pool_closed replayed=false, expected ok", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
		scenario.RunFor(witnessDelay)
		restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
		closeRequest := scenario.makeSiteSaleCall(protocol.OperationClosePool, "lost", 0)
		lost := scenario.recordWrite(0, closeRequest)
		scenario.rollBackSite(restoreDisks)
		addedSite := scenario.AddSite(3)
		scenario.finishGrowth()
		closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
		open := scenario.recordWrite(addedSite, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", addedSite))
		scenario.settle(makeFile(lost, closing, open, scenario.recordWrite(0, closeRequest)))
		scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
	})
}
