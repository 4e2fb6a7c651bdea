package allocator

import (
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

func makeCart(id string, ttlMillis int64, pools ...string) protocol.Request {
	request := protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: pools[0], TTLMillis: ttlMillis, Cart: &protocol.Cart{}}
	for _, pool := range pools {
		request.Cart.Items = append(request.Cart.Items, protocol.Item{Pool: pool, Quantity: 1})
	}
	return request
}

func (shard *singleShard) expectCode(expected protocol.Code, request protocol.Request) protocol.Response {
	shard.t.Helper()
	shard.lastResponse = protocol.Response{}
	shard.execute(request)
	if shard.runIterations(1); shard.lastResponse.Code != expected {
		shard.t.Fatalf("request=%+v got code=%v, expected %v", request, shard.lastResponse.Code, expected)
	}
	return shard.lastResponse
}

func (shard *singleShard) createPools(limit int64, pools ...string) {
	for _, pool := range pools {
		shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationCreatePool, Pool: pool, Quantity: limit})
	}
}

func (shard *singleShard) deletePool(pool string) {
	shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationDeletePool, Pool: pool, Query: &protocol.Query{Force: true}})
}

// freePool deletes a pool, and waits for the end of a retention of 0.
func (shard *singleShard) freePool(pool string) {
	shard.deletePool(pool)
	shard.runIterations(5)
}

// compactRecords drops what a compaction may drop, and starts a new term.
func (shard *singleShard) compactRecords() {
	filter := ledger.Retention{}.NewFilter(shard.rows)
	for key, value := range shard.records {
		if filter.IsObsolete([]byte(key), value) {
			delete(shard.records, key)
		}
	}
	shard.startLeader()
}

func TestRefusalOfACartIsSavedForItsItems(t *testing.T) {
	shard := newSingleShard(t)
	shard.createPools(10, "a", "c", "deleted")
	shard.expectCode(protocol.CodePoolNotFound, makeCart("order", 0, "a", "b"))
	shard.createPools(10, "b")
	shard.deletePool("deleted")
	shard.compactRecords()
	if replay := shard.expectCode(protocol.CodePoolNotFound, makeCart("order", 0, "a", "b")); !replay.Replayed || replay.Grant.Pool != "b" {
		t.Errorf("replay=%+v, expected a replay that names pool=b", replay)
	}
	shard.expectCode(protocol.CodeOK, makeCart("order", 0, "a", "c"))
}

func TestRefusedExtensionClosesItsIDToCarts(t *testing.T) {
	shard := newSingleShard(t)
	shard.createPools(10, "a", "b")
	extension := protocol.Request{Operation: protocol.OperationExtend, ID: "order", ReleaseID: "extension", TTLMillis: 1000}
	shard.expectCode(protocol.CodeGrantNotFound, extension)
	shard.expectCode(protocol.CodeCancelled, makeCart("order", 1000, "a", "b"))
	if replay := shard.expectCode(protocol.CodeGrantNotFound, extension); !replay.Replayed {
		t.Errorf("response=%+v, expected a replay", replay)
	}
}

func TestRefusalOfAConditionalCancelIsNoReplayOfAnother(t *testing.T) {
	shard := newSingleShard(t)
	shard.createPools(10, testPool)
	shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationAdjust, ID: "shared", Pool: testPool, Quantity: -1})
	for _, ifHeld := range []bool{false, true} {
		if shard.expectCode(protocol.CodeIDConflict, protocol.Request{Operation: protocol.OperationCancel, ID: "shared", IfHeld: ifHeld}).Replayed {
			t.Errorf("the first cancel with ifHeld=%t is marked as a replay", ifHeld)
		}
	}
}

// The refusal outlives the pool, so that release could not follow a later grant of the id.
func TestIDWithARefusedReleaseIsNotReusedAfterADeletion(t *testing.T) {
	shard := newSingleShard(t)
	shard.createPools(10, testPool, "next")
	shard.expectCode(protocol.CodeOK, protocol.Request{Operation: protocol.OperationGrant, ID: "order", Pool: testPool, Quantity: 1})
	shard.expectCode(protocol.CodeReleaseExceedsGrant, protocol.Request{Operation: protocol.OperationRelease, ID: "order", Quantity: 2})
	shard.freePool(testPool)
	shard.compactRecords()
	shard.expectCode(protocol.CodeCancelled, protocol.Request{Operation: protocol.OperationGrant, ID: "order", Pool: "next", Quantity: 2})
}

// coldCache lacks the records of coldKeys until they are read.
type coldCache struct{ coldKeys []string }

func (*coldCache) MayHaveRecord(string, string) bool { return true }

func (cache *coldCache) IsRecordCached(key string) bool { return !slices.Contains(cache.coldKeys, key) }

func (cache *coldCache) ReadRecordVersions(keys []string, done func(map[string][]recordlog.Record, error)) {
	cache.coldKeys = slices.DeleteFunc(cache.coldKeys, func(key string) bool { return slices.Contains(keys, key) })
	done(nil, nil)
}

func TestSavedRefusalIsReadInTheBackground(t *testing.T) {
	shard, cache := newSingleShard(t), &coldCache{}
	shard.expectCode(protocol.CodePoolNotFound, makeCart("order", 0, "a", "b"))
	for key := range shard.records {
		cache.coldKeys = append(cache.coldKeys, key)
	}
	shard.allocator.Records = cache
	if shard.expectCode(protocol.CodePoolNotFound, makeCart("order", 0, "a", "b")); len(cache.coldKeys) > 0 || len(shard.records) == 0 {
		t.Errorf("the event loop has read coldKeys=%q of recordCount=%d", cache.coldKeys, len(shard.records))
	}
}
