package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

func TestKnownUntilAdvancesOnlyAfterASettlement(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	grantAndRecover := func() time.Time {
		scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeShardID(0), 1))
		scenario.RunFor(witnessDelay)
		scenario.replaceSite(0)
		return scenario.recoverSite(0)[0].KnownUntil
	}
	first, second := grantAndRecover(), grantAndRecover()
	scenario.require(!first.IsZero() && second.Equal(first), "knownUntil=%v after a second loss, expected the unsettled first loss's %v", second, first)
	scenario.settleFromHistory()
	third := grantAndRecover()
	scenario.require(third.After(first), "knownUntil=%v has not advanced after a settlement", third)
}

func TestSettlementRefusesADeletionThatAnIntactOriginLacks(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	scenario.replaceSite(lostSite)
	deletion := protocol.ImportedCall{Request: protocol.Request{Operation: protocol.OperationDeletePool, Pool: showPool}}
	_, err := scenario.Settle(disaster.SettleOptions{Calls: []disaster.RecordedCall{{ImportedCall: deletion, LineNumber: 1}}})
	scenario.require(err != nil && strings.Contains(err.Error(), "was not deleted"), "err=%v, expected a conflict", err)
}

// A configuration from an old backup lacks the later recoveries, so a restore uses one of their numbers again.
func TestSettlementRefusesAGrantOfAnEarlierIncarnationWithTheSameNumber(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	scenario.replaceSite(lostSite)
	shards := scenario.listSiteShards(lostSite)
	options := disaster.SettleOptions{IsDryRun: true, Calls: []disaster.RecordedCall{{ImportedCall: protocol.ImportedCall{Request: makeGrant(scenario.MakeShardID(shards[0]), 1)}}}}
	_, err := scenario.Settle(options)
	scenario.require(err != nil && strings.Contains(err.Error(), "--force"), "err=%v, expected the advice to recover again", err)
	_, err = scenario.Recover(disaster.RecoverOptions{Shards: shards, IsForced: true})
	scenario.require(err == nil && scenario.settle(options).ImportedCallCount == 1, "err=%v, expected the import of the grant", err)
}

func TestRepeatOfAForcedRecoveryContinuesIt(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	options := disaster.RecoverOptions{Shards: []topology.ShardID{0}, IsForced: true}
	scenario.nodes[0].staleCluster = scenario.cluster
	_, err := scenario.Recover(options)
	scenario.require(errors.Is(err, disaster.ErrOutdatedNodes), "err=%v", err)
	scenario.nodes[0].staleCluster = nil
	scenario.nodes[0].process.reloadCluster()
	results, err := scenario.Recover(options)
	scenario.require(err == nil && results[0].Incarnation == 1, "results=%+v and err=%v, expected incarnation=1", results, err)
}

// dropCopyMessages lasts until observePacket is reset.
func (scenario *scenario) dropCopyMessages(lostSite int) {
	scenario.network.observePacket = func(_, _ topology.NodeID, packet *protocol.Packet) {
		if scenario.network.faults = nil; len(packet.CopyMessages) > 0 {
			scenario.network.faults = []*LinkFault{{From: scenario.ListSiteNodes(lostSite), To: scenario.cluster.ListNodes(), LossProbability: 1}}
		}
	}
}

// newSiteWithLostRaise destroys the home of a minted raise before its claim reaches an off-site copy.
func newSiteWithLostRaise(t *testing.T, hasRejectedClaim bool) (_ *scenario, raise protocol.Request, lostSite int) {
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	lostSite = 1 - scenario.cluster.GetOrigin(showPool).GetSiteIndex()
	raise = makeAdjustment(scenario.MakeID(lostSite), 5)
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(lostSite)
	if hasRejectedClaim {
		scenario.expectCode(protocol.CodeLimitTooLarge, lostSite, makeAdjustment(raise.ID, protocol.MaxUnits))
	}
	scenario.expectCode(protocol.CodeOK, lostSite, raise)
	scenario.network.observePacket = nil
	scenario.replaceSite(lostSite)
	return scenario, raise, lostSite
}

func TestSettlementRestoresTheClaimOfAMintedRaise(t *testing.T) {
	t.Parallel()
	for bits := range 4 {
		isInFile, hasRejectedClaim := bits&1 != 0, bits&2 != 0
		t.Run(fmt.Sprintf("isInFile=%t hasRejectedClaim=%t", isInFile, hasRejectedClaim), func(t *testing.T) {
			scenario, raise, lostSite := newSiteWithLostRaise(t, hasRejectedClaim)
			var options disaster.SettleOptions
			if isInFile {
				options.Calls = []disaster.RecordedCall{makeUnansweredCall(raise), makeUnansweredCall(protocol.Request{Operation: protocol.OperationCancel, ID: raise.ID})}
			}
			scenario.require(scenario.settle(options).ImportedCallCount == 1, "expected the import of the claim")
			scenario.expectCode(protocol.CodeIDConflict, lostSite, protocol.Request{Operation: protocol.OperationCancel, ID: raise.ID})
			scenario.require(scenario.expectCode(protocol.CodeOK, lostSite, raise).Response.Replayed, "the raise was minted again")
		})
	}
}

func makeUnansweredCall(request protocol.Request) disaster.RecordedCall {
	return disaster.RecordedCall{ImportedCall: protocol.ImportedCall{Request: request, Response: &protocol.Response{Code: protocol.CodeTimeout}}}
}

func TestOriginDoesNotMintTheClaimOfARetiredHome(t *testing.T) {
	t.Parallel()
	scenario, lostSite, otherSite := newCutOffSite(t, 2, false)
	scenario.replaceSite(lostSite)
	delayedStep := protocol.Request{Operation: protocol.OperationIncreaseLimit, ID: scenario.MakeID(lostSite), Pool: showPool, Quantity: 5, Query: &protocol.Query{}}
	code := scenario.expectUnavailable(scenario.ListSiteNodes(otherSite)[0], delayedStep)
	scenario.require(code == protocol.CodeRecovering, "code=%v, expected recovering", code)
}

func TestOverdueHoldWithAnUnansweredConfirmGetsItsTTLAgain(t *testing.T) {
	t.Parallel()
	const ttl = 10 * time.Second
	for name, testCase := range map[string]struct {
		// laterUnits are granted after the hold has expired, and before the loss.
		laterUnits int64
		isRefunded bool
		expected   protocol.Code
	}{
		"due after the loss":    {0, false, protocol.CodeOK},
		"other units were sold": {24, false, protocol.CodeOK},
		"resold":                {30, false, protocol.CodeExpired},
		"resold and refunded":   {30, true, protocol.CodeExpired},
	} {
		t.Run(name, func(t *testing.T) {
			scenario, lostSite, _ := newCutOffSite(t, 3, false)
			home := scenario.cluster.GetBroker(showPool, lostSite)
			paid, abandoned := makeHold(scenario.MakeShardID(home), 4, ttl), makeHold(scenario.MakeShardID(home), 2, ttl)
			scenario.expectCode(protocol.CodeOK, lostSite, paid)
			scenario.expectCode(protocol.CodeOK, lostSite, abandoned)
			if testCase.laterUnits > 0 {
				scenario.RunFor(ttl + 3*time.Second)
				later := makeGrant(scenario.MakeShardID(home), testCase.laterUnits)
				scenario.expectCode(protocol.CodeOK, lostSite, later)
				if testCase.isRefunded {
					scenario.expectCode(protocol.CodeOK, lostSite, makeRelease(later.ID, "refund", testCase.laterUnits))
				}
			}
			scenario.replaceSite(lostSite)
			confirm := protocol.Request{Operation: protocol.OperationConfirm, ID: paid.ID}
			scenario.expectUnavailable(scenario.ListSiteNodes(lostSite)[0], confirm)
			scenario.RunFor(ttl)
			scenario.settleFromHistory()
			scenario.expectCode(testCase.expected, lostSite, confirm)
			scenario.expectCode(protocol.CodeExpired, lostSite, protocol.Request{Operation: protocol.OperationConfirm, ID: abandoned.ID})
			scenario.finish()
		})
	}
}

func TestUnansweredReleasePrecedesOneThatReportedNoUnits(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	order := makeGrant(scenario.MakeID(lostSite), 3)
	unanswered := makeRelease(order.ID, "first", 0)
	for _, request := range []protocol.Request{order, unanswered, makeRelease(order.ID, "second", 0)} {
		scenario.expectCode(protocol.CodeOK, lostSite, request)
	}
	scenario.replaceSite(lostSite)
	calls := slices.DeleteFunc(scenario.ListRecordedCalls(), func(call disaster.RecordedCall) bool { return call.Request == unanswered })
	scenario.settle(disaster.SettleOptions{Calls: append(calls, makeUnansweredCall(unanswered))})
	replay := scenario.expectCode(protocol.CodeOK, lostSite, unanswered)
	scenario.require(replay.Response.Released == 3, "released=%d, expected 3", replay.Response.Released)
}

func TestSettlementKeepsAnIDClosed(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 3, false)
	home := scenario.cluster.GetBroker(showPool, lostSite)
	closed, cancelled, granted := makeGrant(scenario.MakeShardID(home), 1), makeGrant(scenario.MakeShardID(home), 1), makeGrant(scenario.MakeShardID(home), 1)
	release := makeRelease(closed.ID, "refund", 0)
	scenario.expectCode(protocol.CodeGrantNotFound, lostSite, release)
	scenario.expectCode(protocol.CodeOK, lostSite, granted)
	scenario.replaceSite(lostSite)
	makeRefusedCall := func(request protocol.Request, code protocol.Code) disaster.RecordedCall {
		return disaster.RecordedCall{ImportedCall: protocol.ImportedCall{Request: request, Response: &protocol.Response{Code: code}}}
	}
	scenario.settle(disaster.SettleOptions{Calls: append([]disaster.RecordedCall{
		makeUnansweredCall(closed), makeRefusedCall(release, protocol.CodeGrantNotFound),
		makeRefusedCall(protocol.Request{Operation: protocol.OperationCancel, ID: cancelled.ID}, protocol.CodeCancelled),
		makeRefusedCall(protocol.Request{Operation: protocol.OperationCancel, ID: granted.ID}, protocol.CodeCancelled),
	}, scenario.ListRecordedCalls()...)})
	scenario.expectCode(protocol.CodeCancelled, lostSite, closed)
	scenario.expectCode(protocol.CodeGrantNotFound, lostSite, release)
	scenario.expectCode(protocol.CodeCancelled, lostSite, cancelled)
	scenario.require(scenario.expectCode(protocol.CodeOK, lostSite, granted).Response.GrantState == protocol.StateConfirmed, "a closure has cancelled id=%q", granted.ID)
}

func TestRecoveredSiteSellsNothingOfAPoolWhoseCloseItHasLost(t *testing.T) {
	t.Parallel()
	for lostSite := range 2 {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
		scenario.RunFor(witnessDelay)
		scenario.dropCopyMessages(lostSite)
		scenario.expectCode(protocol.CodeOK, lostSite, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", lostSite))
		scenario.network.observePacket = nil
		scenario.replaceSite(lostSite)
		for range 2 {
			for _, shard := range scenario.listSiteShards(lostSite) {
				grant := makeGrant(scenario.cluster.FormatIDPrefix(shard)+scenario.MakeID(lostSite), 1)
				scenario.expectCode(protocol.CodePoolClosed, lostSite, grant)
			}
			scenario.settleFromHistory()
		}
	}
}
