package sim

import (
	"errors"
	"reflect"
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

func TestImportedConfirmsAndExtensionsReplayTheirResponses(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: "parking", Quantity: 90})
	scenario.RunFor(witnessDelay)
	scenario.Partition(scenario.ListSiteNodes(0))
	hold, cart := makeHold(scenario.MakeID(0), 3, time.Hour), protocol.Request{
		Operation: protocol.OperationGrant, ID: scenario.MakeID(0), TTLMillis: time.Hour.Milliseconds(),
		Cart: &protocol.Cart{Items: []protocol.Item{{Pool: "parking", Quantity: 1}, {Pool: showPool, Quantity: 2}}},
	}
	for _, request := range []protocol.Request{hold, cart, makeRelease(hold.ID, "a", 1), {Operation: protocol.OperationRelease, ID: cart.ID, Pool: "parking"}} {
		scenario.expectCode(protocol.CodeOK, 0, request)
	}
	var originals []*Call
	for _, id := range []string{hold.ID, cart.ID} {
		originals = append(originals,
			scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationExtend, ID: id, ReleaseID: "b", TTLMillis: 1000}),
			scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationConfirm, ID: id}))
	}
	scenario.replaceSite(0)
	scenario.settleFromHistory()
	for _, original := range originals {
		replay := scenario.expectCode(protocol.CodeOK, 0, original.Request)
		scenario.require(reflect.DeepEqual(replay.Response.Grant, original.Response.Grant), "replay=%v, expected %v", replay, original)
	}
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
