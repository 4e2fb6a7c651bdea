package allocator

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const futureMillis = 1 << 41

func makeChoice(id string, quantity int64, pools ...string) protocol.Request {
	request := makeCart(id, 0, pools...)
	request.Cart.MinQuantity = quantity
	for index := range request.Cart.Items {
		request.Cart.Items[index].Quantity = quantity
	}
	return request
}

func makeAmendment(id, amendmentID string, items ...protocol.Item) protocol.Request {
	return protocol.Request{Operation: protocol.OperationAmend, ID: id, ReleaseID: amendmentID, Cart: &protocol.Cart{Items: items}}
}

// createPool puts all units into the first site.
func (linked *linkedShards) createPool(name string, limit int64, isClosed bool, ancestors ...string) {
	query := &protocol.Query{Ancestors: ancestors, SiteWeights: []int64{1}}
	if isClosed {
		query.OpensAtMillis = futureMillis
	}
	linked.getShard(linked.cluster.GetOrigin(name)).executeRequest(protocol.Request{Operation: protocol.OperationCreatePool, Pool: name, Quantity: limit, Query: query})
	linked.runFor(300 * time.Millisecond)
}

func (linked *linkedShards) listFreeUnits(pools ...string) map[string]int64 {
	freeUnits := map[string]int64{}
	for _, shard := range linked.shards {
		for _, pool := range pools {
			freeUnits[fmt.Sprintf("%s@%v", pool, shard.id)] = shard.allocator.GetFreeUnits(pool)
		}
	}
	return freeUnits
}

func TestClosedLineageRefusesEveryKindOfSaleAtEveryShard(t *testing.T) {
	makeRequests := map[string]func(id string, quantity int64) protocol.Request{
		"grant": func(id string, quantity int64) protocol.Request {
			return protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: "row", Quantity: quantity}
		},
		"cart": func(id string, quantity int64) protocol.Request {
			request := makeCart(id, 0, "extra", "row")
			request.Cart.Items[0].Quantity = quantity
			return request
		},
		"choice": func(id string, quantity int64) protocol.Request { return makeChoice(id, quantity, "row") },
		"amendment": func(id string, quantity int64) protocol.Request {
			return makeAmendment("order", id, protocol.Item{Pool: "extra", Quantity: 1}, protocol.Item{Pool: "row", Quantity: quantity})
		},
	}
	lineage := []string{"row", "venue", "tour"}
	for _, kind := range slices.Sorted(maps.Keys(makeRequests)) {
		for _, closedPool := range lineage {
			for _, quantity := range []int64{4, 40, 400} {
				for shardIndex := range 4 {
					t.Run(fmt.Sprintf("%s/%s/quantity=%d/shard=%d", kind, closedPool, quantity, shardIndex), func(t *testing.T) {
						t.Parallel()
						linked := newLinkedShards(t)
						for index, pool := range slices.Backward(lineage) {
							linked.createPool(pool, 30, pool == closedPool, lineage[index+1:]...)
						}
						linked.createPool("extra", 30, false)
						linked.createPool(linkedPool, 30, false)
						shard := linked.shards[shardIndex]
						shard.execute(protocol.OperationGrant, "order", 1)
						linked.runFor(time.Second)
						expectedUnits := linked.listFreeUnits("row", "venue", "tour", "extra")
						var callIDs []uint64
						for index := range 20 {
							callIDs = append(callIDs, shard.executeRequest(makeRequests[kind](fmt.Sprint(index), quantity)))
							linked.runFor(time.Duration(index%3) * time.Millisecond)
						}
						linked.runFor(2 * time.Second)
						for _, callID := range callIDs {
							if code := linked.codes[callID]; code != protocol.CodePoolClosed {
								t.Fatalf("callID=%d has code=%v, expected CodePoolClosed", callID, code)
							}
						}
						if freeUnits := linked.listFreeUnits("row", "venue", "tour", "extra"); !maps.Equal(freeUnits, expectedUnits) {
							t.Errorf("freeUnits=%v, expected %v", freeUnits, expectedUnits)
						}
					})
				}
			}
		}
	}
}

func TestOpenLineageIsDecidedAtEveryShard(t *testing.T) {
	for shardIndex := range 4 {
		for quantity, expected := range map[int64]protocol.Code{4: protocol.CodeOK, 40: protocol.CodeSoldOut, 400: protocol.CodeSoldOut} {
			cart := makeCart("order", 0, "extra", "row")
			cart.Cart.Items[1].Quantity = quantity
			for _, request := range []protocol.Request{
				{Operation: protocol.OperationGrant, ID: "order", Pool: "row", Quantity: quantity}, cart, makeChoice("order", quantity, "missing", "row", "extra"),
			} {
				linked := newLinkedShards(t)
				linked.createPool("venue", 1000, false)
				linked.createPool("row", 30, false, "venue")
				linked.createPool("extra", 30, false)
				callID := linked.shards[shardIndex].executeRequest(request)
				if linked.runFor(time.Second); linked.codes[callID] != expected {
					t.Errorf("request=%+v with quantity=%d at shardIndex=%d has code=%v, expected %v", request, quantity, shardIndex, linked.codes[callID], expected)
				}
			}
		}
	}
}

func TestClosedIDIsCancelledUnlessAllItsPoolsAreDeleted(t *testing.T) {
	for _, pools := range [][]string{{"live"}, {"deleted", "live"}, {"live", "deleted"}, {"deleted"}} {
		for _, request := range []protocol.Request{makeCart("order", 0, pools...), makeChoice("order", 1, pools...)} {
			shard := newSingleShard(t)
			shard.createPools(10, "live", "deleted")
			shard.deletePool("deleted")
			shard.expectCode(protocol.CodeGrantNotFound, protocol.Request{Operation: protocol.OperationRelease, ID: "order"})
			if slices.Contains(pools, "live") {
				shard.expectCode(protocol.CodeCancelled, request)
			} else {
				shard.expectCode(protocol.CodePoolNotFound, request)
			}
		}
	}
}

func TestPoolAtItsCallLimitReopens(t *testing.T) {
	shard := newSingleShard(t)
	shard.createPools(10, testPool)
	makeCall := func(operation protocol.Operation, id string) protocol.Request {
		return protocol.Request{Operation: operation, Pool: testPool, Query: &protocol.Query{SaleCallID: id}}
	}
	expectCallCode := func(expected protocol.Code, request protocol.Request) {
		t.Helper()
		shard.execute(request)
		if shard.runIterations(4); shard.lastResponse.Code != expected {
			t.Fatalf("query=%+v got code=%v, expected %v", request.Query, shard.lastResponse.Code, expected)
		}
	}
	for index := range protocol.MaxSaleCalls {
		expectCallCode(protocol.CodeOK, makeCall(protocol.OperationOpenPool, fmt.Sprint(index)))
	}
	refused := makeCall(protocol.OperationOpenPool, "refused")
	expectCallCode(protocol.CodeTooManySaleCalls, refused)
	refusedCaller := Caller{CallID: shard.callCount}
	for index := range 3 {
		id := fmt.Sprint("round-", index)
		expectCallCode(protocol.CodeOK, makeCall(protocol.OperationClosePool, "close-"+id))
		expectCallCode(protocol.CodeOK, makeCall(protocol.OperationOpenPool, "0"))
		shard.deliverCopy(refusedCaller, refused)
		shard.expectCode(protocol.CodePoolClosed, makeCart(id, 0, testPool))
		expectCallCode(protocol.CodeOK, makeCall(protocol.OperationOpenPool, "open-"+id))
		shard.expectCode(protocol.CodeOK, makeCart(id, 0, testPool))
	}
}

// The exchange leaves the total of the deleted parent unchanged, so it needs none of its free units.
func TestAmendmentAddsNoUnitsOfADeletedPool(t *testing.T) {
	shard, lineage := newSingleShard(t), []string{"stalls", "venue", "tour"}
	for index, pool := range slices.Backward(lineage) {
		shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationCreatePool, Pool: pool, Quantity: 9, Query: &protocol.Query{Ancestors: lineage[index+1:]}})
	}
	shard.expectCode(protocol.CodeOK, makeCart("order", 0, "stalls"))
	shard.deletePool("stalls")
	shard.deletePool("venue")
	removal := protocol.Item{Pool: "stalls", Quantity: -1}
	if pool := shard.expectCode(protocol.CodePoolNotFound, makeAmendment("order", "first", removal, protocol.Item{Pool: "venue", Quantity: 1})).Grant.Pool; pool != "venue" {
		t.Errorf("the refusal names pool=%q, expected venue", pool)
	}
	shard.expectCode(protocol.CodeOK, makeAmendment("order", "second", removal, protocol.Item{Pool: "tour", Quantity: 1}))
}
