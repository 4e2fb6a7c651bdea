package allocator

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// deliverCopy returns the response without the fields in which a replay may differ.
func (shard *singleShard) deliverCopy(caller Caller, request protocol.Request) protocol.Response {
	shard.lastResponse = protocol.Response{}
	shard.allocator.Execute(shard.now, caller, &request)
	shard.runIterations(3)
	response := shard.lastResponse
	response.Replayed, response.Routing, response.GrantState = false, protocol.Routing{}, protocol.StateNone
	return response
}

type completedCall struct {
	caller   Caller
	request  protocol.Request
	response protocol.Response
}

// callHistory sends random calls for two reusable ids, while pools are created, closed and deleted.
type callHistory struct {
	shard     *singleShard
	random    *rand.Rand
	livePools []string
	poolCount int
	calls     []completedCall
}

func (history *callHistory) addPool() {
	history.poolCount++
	name := fmt.Sprintf("pool-%02d", history.poolCount)
	history.shard.createPools(12, name)
	history.livePools = append(history.livePools, name)
}

func (history *callHistory) selectPool() string {
	return history.livePools[history.random.IntN(len(history.livePools))]
}

func (history *callHistory) makeRequest(step int) protocol.Request {
	random, id, callID := history.random, fmt.Sprint("order-", history.random.IntN(2)), fmt.Sprint("call-", step)
	record, found, _ := history.shard.allocator.ledger.GetRecord(id)
	if !found {
		request := protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: history.selectPool(), Quantity: 4}
		if random.IntN(2) == 0 { // The first option may be the deleted first pool of the id's previous grant.
			request = makeChoice(id, 4+9*random.Int64N(2), "pool-01", fmt.Sprintf("pool-%02d", max(2, history.poolCount)))
		}
		request.TTLMillis = hourMillis * random.Int64N(2)
		return request
	}
	switch random.IntN(12) {
	case 0:
		return protocol.Request{Operation: protocol.OperationConfirm, ID: id}
	case 1:
		return protocol.Request{Operation: protocol.OperationCancel, ID: id, IfHeld: true}
	case 2, 3:
		return protocol.Request{Operation: protocol.OperationExtend, ID: id, ReleaseID: callID, TTLMillis: hourMillis}
	case 4, 5:
		return protocol.Request{Operation: protocol.OperationRelease, ID: id, ReleaseID: callID, Pool: record.GetFirstItem().Pool, Quantity: random.Int64N(2)}
	case 6, 7:
		return makeAmendment(id, callID, protocol.Item{Pool: history.selectPool(), Quantity: 1})
	}
	items := []protocol.Item{{Pool: history.selectPool(), Quantity: 2}}
	for item := range record.RangeItems {
		if item.Remaining > 0 && item.Pool != items[0].Pool {
			items = append(items, protocol.Item{Pool: item.Pool, Quantity: -item.Remaining})
		}
	}
	return makeAmendment(id, callID, items...)
}

func (history *callHistory) runStep(step int) {
	switch shard, action := history.shard, history.random.IntN(8); action {
	case 0:
		shard.deletePool(history.livePools[0])
		history.livePools = history.livePools[1:]
		history.addPool()
		// A deletion frees the ids whose pools are all deleted, and their successful calls are new ones afterwards.
		history.calls = slices.DeleteFunc(history.calls, func(earlier completedCall) bool {
			_, found, _ := shard.allocator.ledger.GetRecord(earlier.request.ID)
			return !found && earlier.response.Code != protocol.CodePoolClosed
		})
	case 1:
		operation := []protocol.Operation{protocol.OperationOpenPool, protocol.OperationOpenPool, protocol.OperationClosePool}[history.random.IntN(3)]
		shard.execute(protocol.Request{Operation: operation, Pool: history.selectPool(), Query: &protocol.Query{SaleCallID: fmt.Sprint(step)}})
		shard.runIterations(4)
	default:
		shard.callCount++
		caller, request := Caller{CallID: shard.callCount}, history.makeRequest(step)
		history.calls = append(history.calls, completedCall{caller, request, shard.deliverCopy(caller, request)})
	}
}

func (history *callHistory) describeGrants() (grants []protocol.Grant) {
	for _, id := range []string{"order-0", "order-1"} {
		record, _, _ := history.shard.allocator.ledger.GetRecord(id)
		grants = append(grants, record.Describe(id))
	}
	return grants
}

func TestNoCopyOfACallContradictsItsFinalResponse(t *testing.T) {
	for seed := range uint64(150) {
		history := &callHistory{shard: newSingleShard(t), random: rand.New(rand.NewPCG(seed, 0))}
		history.addPool()
		history.addPool()
		for step := range 40 {
			history.runStep(step)
			history.shard.runIterations(5)
			history.shard.compactRecords()
			expectedGrants := history.describeGrants()
			for _, earlier := range history.calls {
				// After a 423, another call may have decided the id. The copy then changes nothing either.
				response := history.shard.deliverCopy(earlier.caller, earlier.request)
				if earlier.response.Code != protocol.CodePoolClosed && !reflect.DeepEqual(response, earlier.response) {
					t.Fatalf("seed=%d step=%d: request=%+v got response=%+v, expected %+v", seed, step, earlier.request, response, earlier.response)
				}
				if grants := history.describeGrants(); !reflect.DeepEqual(grants, expectedGrants) {
					t.Fatalf("seed=%d step=%d: a copy of request=%+v left grants=%+v, expected %+v", seed, step, earlier.request, grants, expectedGrants)
				}
			}
		}
	}
}

func TestResultOfAnEarlierGrantIsNotReplayedForAReusedID(t *testing.T) {
	release := protocol.Request{Operation: protocol.OperationRelease, ID: "order", ReleaseID: "refund", Quantity: 1}
	for expectedUnits, quantity := range []int64{20, 2} {
		shard := newSingleShard(t)
		shard.createPools(10, "old", "new")
		shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationGrant, ID: "order", Pool: "old", Quantity: 2})
		shard.expectCode(protocol.CodeOK, release)
		shard.freePool("old")
		shard.deliverCopy(Caller{}, makeChoice("order", quantity, "old", "new"))
		shard.execute(release)
		if shard.runIterations(3); shard.lastResponse.Replayed || shard.lastResponse.Released != int64(expectedUnits) {
			t.Errorf("quantity=%d: response=%+v, expected a new release of units=%d", quantity, shard.lastResponse, expectedUnits)
		}
	}
}

func TestReleasedRefusalSaysWhetherTheGrantWasConfirmed(t *testing.T) {
	for _, request := range []protocol.Request{
		{Operation: protocol.OperationExtend, ID: "order", ReleaseID: "payment", TTLMillis: 1000},
		makeAmendment("order", "extra", protocol.Item{Pool: testPool, Quantity: 1}),
	} {
		for _, expected := range []protocol.State{protocol.StateNone, protocol.StateConfirmed} {
			shard := newSingleShard(t)
			shard.createPools(10, testPool)
			shard.expectCode(protocol.CodeOK, makeCart("order", hourMillis, testPool))
			if expected == protocol.StateConfirmed {
				shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationConfirm, ID: "order"})
			}
			shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationRelease, ID: "order"})
			for range 2 {
				if state := shard.expectCode(protocol.CodeReleased, request).Grant.State; state != expected {
					t.Errorf("request=%+v got state=%v, expected %v", request, state, expected)
				}
			}
		}
	}
}

func TestResultIsFreedWithItsPoolUnlessAnExchangeCouldFollow(t *testing.T) {
	for _, test := range []struct {
		quantity      int64
		expectedCount int
	}{{1, 1}, {2, 0}} {
		shard := newSingleShard(t)
		shard.createPools(10, testPool)
		shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationGrant, ID: "order", Pool: testPool, Quantity: 2})
		shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationRelease, ID: "order", Quantity: test.quantity})
		shard.freePool(testPool)
		shard.compactRecords()
		keys := slices.DeleteFunc(slices.Collect(maps.Keys(shard.records)), func(key string) bool { return !strings.Contains(key, "order") })
		if len(keys) != test.expectedCount {
			t.Errorf("test=%+v: keys=%q remain after the compaction", test, keys)
		}
	}
}

func TestRefusedConditionalCancelEndsWithItsPool(t *testing.T) {
	shard, cancel := newSingleShard(t), protocol.Request{Operation: protocol.OperationCancel, ID: "order", IfHeld: true}
	shard.createPools(10, "old", "new")
	shard.expectCode(protocol.CodeOK, makeCart("order", 0, "old"))
	shard.expectCode(protocol.CodeConfirmed, cancel)
	shard.freePool("old")
	shard.expectCode(protocol.CodeCancelled, makeCart("order", hourMillis, "new"))
	shard.expectCode(protocol.CodeOK, cancel)
}
