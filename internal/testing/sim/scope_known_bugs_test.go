package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-restricted-token-closes-foreign-id.md.
func TestKnownBugRestrictedGrantTakesTheIDOfAnotherScope(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "-> id_conflict", func(t *testing.T) {
		scenario := newScenario(t, Config{ShardCounts: []int{3}}, 10)
		scenario.createPoolAt(0, "other", 10)
		id := scenario.MakeID(0)
		scenario.expectCode(protocol.CodeOK, 0, restrictToOtherPools(makePoolGrant(id, "other", 1)))
		scenario.expectCode(protocol.CodeOK, 0, makeGrant(id, 1))
	})
}

// See journal/bug-feed-reveals-hidden-grants.md.
func TestKnownBugFeedShowsTheEventsOfAGrantThatAnAmendmentHasHidden(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "is within poolPrefix", func(t *testing.T) {
		scenario := newScenario(t, Config{ShardCounts: []int{3}}, 10)
		scenario.createPoolAt(0, "other", 10)
		id, scope := scenario.MakeID(0), protocol.GrantScope{PoolPrefix: showPool}
		scenario.expectCode(protocol.CodeOK, 0, makeGrant(id, 1))
		scenario.expectCode(protocol.CodeOK, 0, makeAmendment(id, "addition", map[string]int64{"other": 1}))
		scenario.expectCode(protocol.CodeOutOfScope, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: id, Scope: &scope})
		read := protocol.Request{Operation: protocol.OperationReadEvents, Query: &protocol.Query{Shard: scenario.getHome(id), PageSize: 100}}
		events, err := scenario.expectCode(protocol.CodeOK, 0, read).Response.Report.Events.DecodeEvents()
		scenario.require(err == nil, "decode: %v", err)
		for _, event := range events {
			isVisible := event.GrantID == id && event.GetCommonPoolPrefix() == scope.PoolPrefix
			scenario.require(!isVisible, "event=%+v is within poolPrefix=%q, but its grant is not", event, scope.PoolPrefix)
		}
	})
}

// See journal/bug-three-small-differences-in-clients.md.
func TestKnownBugSoldOutChoiceHasTheScopeOfItsFirstOption(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "-> ok", func(t *testing.T) {
		scenario := newScenario(t, Config{ShardCounts: []int{3}}, 10)
		scenario.createPoolAt(0, "other", 10)
		id := scenario.MakeID(0)
		scenario.expectCode(protocol.CodeSoldOut, 0, makeChoice(id, 11, 11, showPool, "other"))
		scenario.expectCode(protocol.CodeOutOfScope, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: id, Scope: &protocol.GrantScope{PoolPrefix: showPool}})
	})
}
