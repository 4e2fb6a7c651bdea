package sim

import (
	"errors"
	"fmt"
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

// A configuration from an old backup lacks the later recoveries, so a restore uses one of their numbers again.
func TestSettlementRefusesAGrantOfAnEarlierIncarnationWithTheSameNumber(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 2, false)
	scenario.replaceSite(lostSite)
	shards := scenario.listSiteShards(lostSite)
	options := disaster.SettleOptions{IsDryRun: true, Lines: makeFile(makeLine(makeGrant(scenario.MakeShardID(shards[0]), 1))).Lines}
	_, err := scenario.Settle(options)
	scenario.require(err != nil && strings.Contains(err.Error(), "--force"), "err=%v, expected the advice to recover again", err)
	_, err = scenario.Recover(disaster.RecoverOptions{Shards: shards, IsForced: true})
	scenario.require(err == nil && scenario.settle(options).RestoredCount == 1, "err=%v, expected the import of the grant", err)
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
				options = makeFile(makeLine(raise))
			}
			scenario.require(scenario.settle(options).RestoredCount == 1, "expected the import of the claim")
			scenario.expectCode(protocol.CodeIDConflict, lostSite, protocol.Request{Operation: protocol.OperationCancel, ID: raise.ID})
			scenario.require(scenario.expectCode(protocol.CodeOK, lostSite, raise).Response.Replayed, "the raise was minted again")
		})
	}
}

func TestOriginDoesNotMintTheClaimOfARetiredHome(t *testing.T) {
	t.Parallel()
	scenario, lostSite, otherSite := newCutOffSite(t, 2, false)
	scenario.replaceSite(lostSite)
	delayedStep := protocol.Request{Operation: protocol.OperationIncreaseLimit, ID: scenario.MakeID(lostSite), Pool: showPool, Quantity: 5, Query: &protocol.Query{}}
	code := scenario.expectUnavailable(scenario.ListSiteNodes(otherSite)[0], delayedStep)
	scenario.require(code == protocol.CodeRecovering, "code=%v, expected recovering", code)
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
