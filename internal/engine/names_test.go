package engine

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestNewNamesMustBePathSafe(t *testing.T) {
	node, closeNode := openSingleNode(t, t.TempDir())
	defer closeNode()
	node.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: "show", Quantity: 10})
	for _, name := range []string{"..", "u/../victim", "victim/"} {
		for _, request := range []protocol.Request{
			{Operation: protocol.OperationCreatePool, Pool: name, Quantity: 1},
			{Operation: protocol.OperationGrant, ID: name, Pool: "show", Quantity: 1},
			{Operation: protocol.OperationGrant, ID: name, Pool: "show", Quantity: 11},
			{Operation: protocol.OperationAdjust, ID: name, Pool: "show", Quantity: 1},
			{Operation: protocol.OperationAdjust, ID: name, Pool: "show", Quantity: -1},
			{Operation: protocol.OperationCancel, ID: name},
		} {
			if code := node.execute(request).Code; code != protocol.CodeUnsafeName {
				t.Errorf("request=%+v got code=%d, expected CodeUnsafeName", request, code)
			}
		}
		if code := node.execute(protocol.Request{Operation: protocol.OperationGetGrant, ID: name}).Code; code != protocol.CodeGrantNotFound {
			t.Errorf("id=%q got code=%d, expected CodeGrantNotFound", name, code)
		}
	}
	report := node.execute(protocol.Request{Operation: protocol.OperationReadPools, Query: &protocol.Query{}}).Report
	if len(report.Pools) != 1 || report.Pools[0].Free != 10 {
		t.Errorf("got pools=%+v, expected one pool with free=10", report.Pools)
	}
}

// The fixture was written by a build that accepted every name. It holds the results of the first three steps.
func TestStoredUnsafeNamesStayUsable(t *testing.T) {
	const pool = "a/../show"
	node, closeNode := openSingleNode(t, extractFixture(t, "testdata/unsafe-names.zip"))
	defer closeNode()
	for index, request := range []protocol.Request{
		{Operation: protocol.OperationCreatePool, Pool: pool, Quantity: 10},
		{Operation: protocol.OperationGrant, ID: "..", Pool: pool, Quantity: 4, TTLMillis: 60_000},
		{Operation: protocol.OperationGrant, ID: "u/../victim", Pool: pool, Quantity: 2},
		{Operation: protocol.OperationGetGrant, ID: ".."},
		{Operation: protocol.OperationConfirm, ID: ".."},
		{Operation: protocol.OperationRelease, ID: "..", ReleaseID: "..", Quantity: 1},
		{Operation: protocol.OperationCancel, ID: "u/../victim"},
		{Operation: protocol.OperationAdjust, ID: "raise", Pool: pool, Quantity: 1},
		{Operation: protocol.OperationGrant, ID: "new", Pool: pool, Quantity: 8},
		{Operation: protocol.OperationDeletePool, Pool: pool, Query: &protocol.Query{Force: true}},
	} {
		if response := node.execute(request); response.Code != protocol.CodeOK || response.Replayed != (index < 3) {
			t.Errorf("request=%+v got response=%+v", request, response)
		}
	}
}

// The fixture was written by a release that accepted such names. It holds the result of the first step.
func TestOnlyNewPoolsCannotBeNamedLikeARoute(t *testing.T) {
	const pool = "show/audit"
	node, closeNode := openSingleNode(t, extractFixture(t, "testdata/reserved-pool-name.zip"))
	defer closeNode()
	for index, request := range []protocol.Request{
		{Operation: protocol.OperationCreatePool, Pool: pool, Quantity: 10},
		{Operation: protocol.OperationGrant, ID: "order/cancel", Pool: pool, Quantity: 4},
		{Operation: protocol.OperationAdjust, ID: "raise/audit", Pool: pool, Quantity: 1},
		{Operation: protocol.OperationDeletePool, Pool: pool, Query: &protocol.Query{Force: true}},
		{Operation: protocol.OperationCreatePool, Pool: "audit", Quantity: 1},
		{Operation: protocol.OperationCreatePool, Pool: "show/audit/2", Quantity: 1},
		{Operation: protocol.OperationCreatePool, Pool: "show/auditorium", Quantity: 1},
	} {
		if response := node.execute(request); response.Code != protocol.CodeOK || response.Replayed != (index == 0) {
			t.Errorf("request=%+v got response=%+v", request, response)
		}
	}
	for _, name := range []string{"gala/audit", "show/grants", `show\close`, "a/b/schedule"} {
		if code := node.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: name, Quantity: 1}).Code; code != protocol.CodeReservedPoolName {
			t.Errorf("name=%q got code=%d, expected CodeReservedPoolName", name, code)
		}
	}
}
