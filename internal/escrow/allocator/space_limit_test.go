package allocator

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestEachSpaceLevelRefusesOnlyItsWrites(t *testing.T) {
	const neverRefused = protocol.SpaceRefusesCompletions + 1
	hold := protocol.Request{Operation: protocol.OperationGrant, ID: "hold", Pool: "a", Quantity: 2, TTLMillis: hourMillis}
	refusal := protocol.Request{Operation: protocol.OperationGrant, ID: "refusal", Pool: "a", Quantity: 100}
	extension := protocol.Request{Operation: protocol.OperationExtend, ID: "hold", ReleaseID: "first", TTLMillis: 2 * hourMillis}
	for _, test := range []struct {
		request   protocol.Request
		code      protocol.Code
		refusedAt protocol.SpaceLevel
	}{
		{protocol.Request{Operation: protocol.OperationCreatePool, Pool: "new", Quantity: 1}, protocol.CodeOK, protocol.SpaceRefusesRows},
		{protocol.Request{Operation: protocol.OperationGrant, ID: "new", Pool: "a", Quantity: 1, TTLMillis: hourMillis}, protocol.CodeOK, protocol.SpaceRefusesRows},
		{makeCart("new", hourMillis, "a", "b"), protocol.CodeOK, protocol.SpaceRefusesRows},
		{makeCart("new", 0, "a", "b"), protocol.CodeOK, protocol.SpaceRefusesGrants},
		{protocol.Request{Operation: protocol.OperationGrant, ID: "new", Pool: "a", Quantity: 100}, protocol.CodeSoldOut, protocol.SpaceRefusesGrants},
		{protocol.Request{Operation: protocol.OperationGrant, ID: "new", Pool: "absent", Quantity: 1}, protocol.CodePoolNotFound, protocol.SpaceRefusesGrants},
		{protocol.Request{Operation: protocol.OperationAdjust, ID: "new", Pool: "a", Quantity: -1}, protocol.CodeOK, protocol.SpaceRefusesIDs},
		{protocol.Request{Operation: protocol.OperationCancel, ID: "new"}, protocol.CodeOK, protocol.SpaceRefusesIDs},
		{protocol.Request{Operation: protocol.OperationConfirm, ID: "new"}, protocol.CodeGrantNotFound, protocol.SpaceRefusesIDs},
		{protocol.Request{Operation: protocol.OperationExtend, ID: "hold", ReleaseID: "new", TTLMillis: hourMillis}, protocol.CodeOK, protocol.SpaceRefusesIDs},
		{protocol.Request{Operation: protocol.OperationAmend, ID: "hold", ReleaseID: "new", Cart: makeCart("", 0, "b").Cart}, protocol.CodeOK, protocol.SpaceRefusesIDs},
		{hold, protocol.CodeOK, neverRefused},
		{refusal, protocol.CodeSoldOut, neverRefused},
		{extension, protocol.CodeOK, neverRefused},
		{protocol.Request{Operation: protocol.OperationCreatePool, Pool: "a", Quantity: 10}, protocol.CodeOK, neverRefused},
		{protocol.Request{Operation: protocol.OperationGetGrant, ID: "new"}, protocol.CodeGrantNotFound, neverRefused},
		{protocol.Request{Operation: protocol.OperationConfirm, ID: "hold"}, protocol.CodeOK, protocol.SpaceRefusesCompletions},
		{protocol.Request{Operation: protocol.OperationRelease, ID: "hold", ReleaseID: "new", Quantity: 1}, protocol.CodeOK, protocol.SpaceRefusesCompletions},
		{protocol.Request{Operation: protocol.OperationCancel, ID: "hold"}, protocol.CodeOK, protocol.SpaceRefusesCompletions},
		{protocol.Request{Operation: protocol.OperationDeletePool, Pool: "a", Query: &protocol.Query{Force: true}}, protocol.CodeOK, neverRefused},
	} {
		for level := range neverRefused {
			shard := newSingleShard(t)
			shard.createPools(10, "a", "b")
			shard.expectCode(protocol.CodeOK, hold)
			shard.expectCode(protocol.CodeSoldOut, refusal)
			shard.expectCode(protocol.CodeOK, extension)
			if shard.spaceLevel = level; level >= test.refusedAt {
				recordCount := len(shard.records)
				if shard.expectCode(protocol.CodeOverloaded, test.request); len(shard.records) != recordCount {
					t.Errorf("request=%+v at level=%d wrote a record", test.request, level)
				}
				shard.spaceLevel = protocol.SpaceSufficient
			}
			shard.expectCode(test.code, test.request)
		}
	}
}

func TestCompletionsAreReplayedAtTheHighestSpaceLevel(t *testing.T) {
	shard := newSingleShard(t)
	shard.createPools(10, "a")
	requests := []protocol.Request{
		{Operation: protocol.OperationGrant, ID: "hold", Pool: "a", Quantity: 2, TTLMillis: hourMillis},
		{Operation: protocol.OperationConfirm, ID: "hold"},
		{Operation: protocol.OperationRelease, ID: "hold", ReleaseID: "first", Quantity: 1},
		{Operation: protocol.OperationCancel, ID: "hold"},
	}
	for _, request := range requests {
		shard.expectCode(protocol.CodeOK, request)
	}
	shard.spaceLevel = protocol.SpaceRefusesCompletions
	for _, request := range requests {
		if !shard.expectCode(protocol.CodeOK, request).Replayed {
			t.Errorf("request=%+v is no replay", request)
		}
	}
}

func TestSweepsAndExpiriesWaitForSpace(t *testing.T) {
	for _, level := range []protocol.SpaceLevel{protocol.SpaceRefusesGrants, protocol.SpaceRefusesCompletions} {
		shard := newSingleShard(t)
		shard.createPools(10, "a")
		shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationGrant, ID: "hold", Pool: "a", Quantity: 1, TTLMillis: 5000})
		if shard.spaceLevel = level; level == protocol.SpaceRefusesGrants {
			shard.deletePool("a")
		} else {
			shard.skipTime(time.Minute)
			shard.expectCode(protocol.CodeOverloaded, protocol.Request{Operation: protocol.OperationConfirm, ID: "hold"})
		}
		if shard.runIterations(50); shard.allocator.ledger.CountHolds() != 1 {
			t.Errorf("level=%d: the hold was removed without space", level)
		}
		shard.spaceLevel--
		if shard.runIterations(50); shard.allocator.ledger.CountHolds() != 0 {
			t.Errorf("level=%d: the hold remains", shard.spaceLevel)
		}
	}
}

// Each request saves a record or a row that returns no unit, and a caller can vary it without limit.
func TestRefusalsAreNotSavedInTheReserve(t *testing.T) {
	const forIDs, forCompletions = protocol.SpaceRefusesIDs, protocol.SpaceRefusesCompletions
	scope := &protocol.GrantScope{SharesIDs: true}
	for _, test := range []struct {
		request   protocol.Request
		code      protocol.Code
		refusedAt protocol.SpaceLevel
	}{
		{protocol.Request{Operation: protocol.OperationGrant, ID: "hold", Pool: "a", Quantity: 2, TTLMillis: 1000}, protocol.CodeIDConflict, forIDs},
		{protocol.Request{Operation: protocol.OperationAdjust, ID: "hold", Pool: "a", Quantity: -1}, protocol.CodeIDConflict, forIDs},
		{protocol.Request{Operation: protocol.OperationExtend, ID: "hold", ReleaseID: "first", TTLMillis: 1000}, protocol.CodeIDConflict, forIDs},
		{protocol.Request{Operation: protocol.OperationAmend, ID: "hold", ReleaseID: "added", Cart: makeCart("", 0, "b").Cart}, protocol.CodeIDConflict, forIDs},
		{protocol.Request{Operation: protocol.OperationRelease, ID: "released", ReleaseID: "first", Quantity: 2}, protocol.CodeIDConflict, forIDs},
		{protocol.Request{Operation: protocol.OperationRelease, ID: "released", ReleaseID: "new"}, protocol.CodeOK, forIDs},
		{protocol.Request{Operation: protocol.OperationRelease, ID: "hold", ReleaseID: "new", Pool: "b"}, protocol.CodePoolNotInGrant, forIDs},
		{protocol.Request{Operation: protocol.OperationRelease, ID: "hold", ReleaseID: "new", Pool: "a", Quantity: 9}, protocol.CodeReleaseExceedsGrant, forIDs},
		{protocol.Request{Operation: protocol.OperationConfirm, ID: "adjustment"}, protocol.CodeGrantNotFound, forIDs},
		{protocol.Request{Operation: protocol.OperationCancel, ID: "adjustment"}, protocol.CodeIDConflict, forIDs},
		{protocol.Request{Operation: protocol.OperationConfirm, ID: "refusal"}, protocol.CodeSoldOut, forIDs},
		{protocol.Request{Operation: protocol.OperationCancel, ID: "refusal"}, protocol.CodeOK, forIDs},
		{protocol.Request{Operation: protocol.OperationConfirm, ID: "new", Scope: scope}, protocol.CodeGrantNotFound, forIDs},
		{protocol.Request{Operation: protocol.OperationIncreaseLimit, ID: "new", Pool: "absent", Quantity: 1, Query: &protocol.Query{}}, protocol.CodePoolNotFound, forIDs},
		{protocol.Request{Operation: protocol.OperationClosePool, Pool: "absent", Query: &protocol.Query{SaleCallID: "new"}}, protocol.CodePoolNotFound, forIDs},
		{protocol.Request{Operation: protocol.OperationDeletePool, Pool: "absent", Query: &protocol.Query{}}, protocol.CodePoolNotFound, forIDs},
		{protocol.Request{Operation: protocol.OperationRegisterChild, Pool: "new", Query: &protocol.Query{Ancestors: []string{"b"}}}, protocol.CodeOK, protocol.SpaceRefusesRows},
		{protocol.Request{Operation: protocol.OperationConfirm, ID: "released"}, protocol.CodeReleased, forCompletions},
		{protocol.Request{Operation: protocol.OperationCancel, ID: "sale", IfHeld: true}, protocol.CodeConfirmed, forCompletions},
		{protocol.Request{Operation: protocol.OperationClosePool, Pool: "b", Query: &protocol.Query{SaleCallID: "new"}}, protocol.CodeOK, forCompletions},
		{protocol.Request{Operation: protocol.OperationDeletePool, Pool: "a", Query: &protocol.Query{Rejection: protocol.CodePoolInUse}}, protocol.CodePoolInUse, forCompletions},
	} {
		t.Run(fmt.Sprint(test.request.Operation, "/", test.request.ID, "/", test.code), func(t *testing.T) {
			shard := newSingleShard(t)
			shard.createPools(10, "a", "b", "c")
			for _, request := range []protocol.Request{
				{Operation: protocol.OperationGrant, ID: "hold", Pool: "a", Quantity: 2, TTLMillis: hourMillis},
				{Operation: protocol.OperationExtend, ID: "hold", ReleaseID: "first", TTLMillis: 2 * hourMillis},
				{Operation: protocol.OperationAmend, ID: "hold", ReleaseID: "added", Cart: makeCart("", 0, "c").Cart},
				{Operation: protocol.OperationGrant, ID: "sale", Pool: "a", Quantity: 1},
				{Operation: protocol.OperationGrant, ID: "released", Pool: "a", Quantity: 1, TTLMillis: hourMillis},
				{Operation: protocol.OperationRelease, ID: "released", ReleaseID: "first", Quantity: 1},
				{Operation: protocol.OperationAdjust, ID: "adjustment", Pool: "a", Quantity: -1},
			} {
				shard.expectCode(protocol.CodeOK, request)
			}
			shard.expectCode(protocol.CodeSoldOut, protocol.Request{Operation: protocol.OperationGrant, ID: "refusal", Pool: "a", Quantity: 100})
			expectWithoutWrite := func(level protocol.SpaceLevel, code protocol.Code) {
				records, rowCount := maps.Clone(shard.records), shard.rows.CountRows()
				shard.spaceLevel = level
				if shard.expectCode(code, test.request); !maps.EqualFunc(records, shard.records, bytes.Equal) || shard.rows.CountRows() != rowCount {
					t.Errorf("level=%d: the request wrote a record or a row", level)
				}
			}
			expectWithoutWrite(test.refusedAt, protocol.CodeOverloaded)
			shard.spaceLevel--
			shard.expectCode(test.code, test.request)
			expectWithoutWrite(protocol.SpaceRefusesCompletions, test.code)
		})
	}
}
