package ledger

import (
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func requireImport(t *testing.T, ledger *Ledger, imported protocol.Import) protocol.ImportResult {
	t.Helper()
	result, err := ledger.ApplyImport(Placement{}, &imported, 0)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func makeCallImport(request protocol.Request) protocol.Import {
	return protocol.Import{ID: request.ID, Calls: []protocol.ImportedCall{{Request: request}}}
}

func TestImportCountsAHeaderlessMintOnce(t *testing.T) {
	for _, hasLimitRecord := range []bool{false, true} {
		store := newMemoryStore()
		store.PutRecord(GetIncreaseKey("more", 0), nil)
		ledger := loadLedger(t, store)
		if hasLimitRecord {
			pool := ledger.AddPool(poolName, 10)
			pool.AdjustLimit(15)
			pool.SaveLimitRecord()
		}
		for range 2 {
			requireImport(t, ledger, makeCallImport(protocol.Request{Operation: protocol.OperationCreatePool, Pool: poolName, Quantity: 10}))
			requireImport(t, ledger, makeCallImport(protocol.Request{Operation: protocol.OperationIncreaseLimit, ID: "more", Pool: poolName, Quantity: 5}))
		}
		if limit := ledger.GetPool(poolName).GetRow().Limit; limit != 15 {
			t.Errorf("limit=%d with hasLimitRecord=%t, expected 15", limit, hasLimitRecord)
		}
	}
}

func TestImportNamesAnAmendmentThatTheResponsesLeaveAmbiguous(t *testing.T) {
	makeUnansweredAmendment := func(id string, items ...protocol.Item) protocol.ImportedCall {
		request := protocol.Request{Operation: protocol.OperationAmend, ID: "order", ReleaseID: id, Cart: &protocol.Cart{Items: items}}
		return protocol.ImportedCall{Request: request, Response: &protocol.Response{Code: protocol.CodeTimeout}}
	}
	imported := makeCallImport(protocol.Request{Operation: protocol.OperationGrant, ID: "order", Pool: poolName, Quantity: 2})
	imported.Calls = append(imported.Calls,
		protocol.ImportedCall{
			Request:  protocol.Request{Operation: protocol.OperationRelease, ID: "order", ReleaseID: "refund", Quantity: 1},
			Response: &protocol.Response{Code: protocol.CodeOK, Released: 1, Grant: protocol.Grant{Remaining: 3}},
		},
		makeUnansweredAmendment("a", protocol.Item{Pool: poolName, Quantity: 2}),
		makeUnansweredAmendment("b", protocol.Item{Pool: "parking", Quantity: 1}, protocol.Item{Pool: poolName, Quantity: 2}))
	if result := requireImport(t, loadLedger(t, newMemoryStore()), imported); !strings.Contains(result.Conflict, "ambiguous") || result.CallIndex != 3 {
		t.Errorf("result=%+v, expected an ambiguity at callIndex=3", result)
	}
}

// Version 8 lets a compaction drop the results that an order had before its exchange.
func TestImportSkipsCompactedCallsBeforeAnExchange(t *testing.T) {
	makeAmendment := func(id string, items ...protocol.Item) protocol.Request {
		return protocol.Request{Operation: protocol.OperationAmend, ID: "order", ReleaseID: id, Cart: &protocol.Cart{Items: items}}
	}
	imported, store := protocol.Import{ID: "order"}, newMemoryStore()
	for index, request := range []protocol.Request{
		{Operation: protocol.OperationGrant, ID: "order", Pool: "friday", Quantity: 3},
		{Operation: protocol.OperationRelease, ID: "order", ReleaseID: "refund", Quantity: 1},
		makeAmendment("more", protocol.Item{Pool: "friday", Quantity: 1}),
		makeAmendment("exchange", protocol.Item{Pool: "friday", Quantity: -2}, protocol.Item{Pool: poolName, Quantity: 3}),
	} {
		imported.Calls = append(imported.Calls, protocol.ImportedCall{Request: request, LineNumber: index + 1})
	}
	ledger := loadLedger(t, store)
	requireImport(t, ledger, imported)
	delete(store.records, getReleaseKey("order", "refund"))
	delete(store.records, getAmendmentKey(&imported.Calls[2].Request))
	imported.DeletedPools, imported.MayBeCompacted = []string{"friday"}, true
	if result := requireImport(t, ledger, imported); result.Conflict != "" || result.AddedCount != 0 {
		t.Errorf("result=%+v, expected no change", result)
	}
}
