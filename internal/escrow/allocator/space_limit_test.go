package allocator

import (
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
