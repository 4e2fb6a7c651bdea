package sim

import (
	"errors"
	"fmt"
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

// loseCallsBeforeAddition loses one call per operation with every shard. The added site is not frozen. If isListed is set,
// the map version of the recovery already has it, as if it had survived.
func loseCallsBeforeAddition(t *testing.T, seed uint64, isListed bool, operations ...protocol.Operation) (_ *scenario, lost []disaster.RecordedCall) {
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3}}, 90)
	scenario.RunFor(witnessDelay)
	restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
	for index, operation := range operations {
		lost = append(lost, scenario.recordWrite(0, scenario.makeSiteSaleCall(operation, fmt.Sprint("lost-", index), 0)))
	}
	if isListed {
		scenario.AddSite(3)
	}
	if scenario.rollBackSite(restoreDisks); !isListed {
		scenario.AddSite(3)
	}
	scenario.finishGrowth()
	return scenario, lost
}

// attemptOpenAtAddedSite returns the line of one attempt.
func (scenario *scenario) attemptOpenAtAddedSite(id string) disaster.RecordedCall {
	const addedSite = 1
	request := scenario.makeSiteSaleCall(protocol.OperationOpenPool, id, addedSite)
	return makeLine(request, &scenario.submitOnce(scenario.ListSiteNodes(addedSite)[0], request).Response)
}

// The close starts the added site's part of the pool.
func TestRepeatOfALostOpenAtAnAddedSiteUndoesNoClose(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		scenario, lost := loseCallsBeforeAddition(t, seed+1, seed >= 6, protocol.OperationOpenPool)
		closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
		file := [...]disaster.SettleOptions{makeFile(lost[0]), makeFile(lost[0], closing, scenario.attemptOpenAtAddedSite("lost-0"))}[seed%2]
		err := errInterrupted
		for scenario.loss.interruptProbability = 0.02 * float64(seed/2); errors.Is(err, errInterrupted); scenario.loss.interruptProbability *= 0.8 {
			_, err = scenario.Settle(file)
		}
		scenario.require(err == nil, "settle: %v", err)
		scenario.expectAtShards(protocol.CodePoolClosed, showPool, scenario.cluster.ListShards())
	}
}

func TestRepeatOfALostOpenAtAnAddedSiteUndoesNoCloseAfterAFurtherLoss(t *testing.T) {
	t.Parallel()
	scenario, lost := loseCallsBeforeAddition(t, 1, false, protocol.OperationOpenPool)
	closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
	repeat := scenario.attemptOpenAtAddedSite("lost-0")
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	scenario.settle(makeFile(lost[0], closing, repeat))
	scenario.require(scenario.expectCode(protocol.CodeOK, 0, lost[0].Request).Response.Replayed, "the open has executed again")
	scenario.expectAtShards(protocol.CodePoolClosed, showPool, scenario.cluster.ListShards())
}

// The repeat has the highest stamp, and the further loss hides that it is from after a recovery.
func TestRepeatOfALostCloseHidesNoLaterCloseAfterAFurtherLoss(t *testing.T) {
	t.Parallel()
	scenario, lost := loseCallsBeforeAddition(t, 1, false, protocol.OperationClosePool, protocol.OperationOpenPool)
	closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
	repeat := scenario.recordWrite(0, lost[0].Request)
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	scenario.settle(makeFile(lost[0], lost[1], closing, repeat))
	scenario.expectAtShards(protocol.CodePoolClosed, showPool, scenario.cluster.ListShards())
}

// loseOpenAfterUnansweredClose loses only the open, in the cluster's second recovery. KNOWN UNTIL is unknown after a forced
// one, so the stamp of the close can be from between the two.
func loseOpenAfterUnansweredClose(t *testing.T) (_ *scenario, closing, open disaster.RecordedCall) {
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	scenario.RunFor(witnessDelay)
	scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0)))
	scenario.settleFromHistory()
	closing = makeUnansweredCall(scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0)).Request)
	scenario.RunFor(witnessDelay)
	restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
	open = scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0))
	scenario.rollBackSite(restoreDisks)
	return scenario, closing, open
}

func TestEarlierUnansweredCloseUndoesNoLostOpen(t *testing.T) {
	t.Parallel()
	scenario, closing, open := loseOpenAfterUnansweredClose(t)
	scenario.settle(makeFile(closing, open))
	scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
}

// See journal/bug-repeated-close-hid-a-later-close.md.
func TestKnownBugReplayOfAnInheritedCloseUndoesALostOpen(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "pool_closed", func(t *testing.T) {
		scenario, closing, open := loseOpenAfterUnansweredClose(t)
		scenario.settle(makeFile(closing, open, scenario.recordWrite(0, closing.Request)))
		scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
	})
}

// The open is sent until it succeeds, which may be after the settlement.
func TestRepeatOfALostCloseUndoesNoNewOpenAtAnAddedSite(t *testing.T) {
	t.Parallel()
	for _, isListed := range []bool{false, true} {
		scenario, lost := loseCallsBeforeAddition(t, 1, isListed, protocol.OperationClosePool)
		closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
		open := scenario.attemptOpenAtAddedSite("open")
		scenario.settle(makeFile(lost[0], closing, open, scenario.recordWrite(0, lost[0].Request)))
		scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0))
		scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
	}
}

func TestRepeatOfALostCloseUndoesNoLostOpenBesideAnAddedSite(t *testing.T) {
	t.Parallel()
	for _, isListed := range []bool{false, true} {
		scenario, lost := loseCallsBeforeAddition(t, 1, isListed, protocol.OperationClosePool, protocol.OperationOpenPool)
		scenario.settle(makeFile(lost[0], lost[1], scenario.recordWrite(0, lost[0].Request)))
		scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
	}
}

// The site has sold units, so it has every finished call. The file begins after the first close, and can omit the second.
func TestOpenAtASurvivingAddedSiteStaysInForce(t *testing.T) {
	t.Parallel()
	for variant := range 3 {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
		addedSite := scenario.AddSite(3)
		scenario.finishGrowth()
		scenario.expectAtShards(protocol.CodeOK, showPool, scenario.listSiteShards(addedSite))
		scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
		lines := []disaster.RecordedCall{scenario.recordWrite(addedSite, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", addedSite))}
		scenario.RunFor(witnessDelay)
		if scenario.replaceSite(0); variant > 0 {
			if closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "second-close", 0)); variant == 1 {
				lines = append(lines, closing)
			}
			lines = append(lines, scenario.recordWrite(addedSite, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "second-open", addedSite)))
		}
		scenario.settle(makeFile(lines...))
		scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
	}
}

// The site has no units, so the settlement does not count it as a survivor.
func TestOpenAtAnAddedSiteWithoutUnitsStaysInForce(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	addedSite := scenario.AddSite(3)
	scenario.finishGrowth()
	scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
	open := scenario.recordWrite(addedSite, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", addedSite))
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	scenario.settle(makeFile(open))
	scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
}

func TestPendingCloseUndoesNoOpenOfASurvivingAddedSite(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
	addedSite := scenario.AddSite(3)
	scenario.finishGrowth()
	scenario.expectAtShards(protocol.CodeOK, showPool, scenario.listSiteShards(addedSite))
	open := scenario.recordWrite(addedSite, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", addedSite))
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	scenario.expectRefusedSettlement(makeFile(scenario.makePendingClose(0), open), `line=1 id="pending" is ambiguous`)
}
