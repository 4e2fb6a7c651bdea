package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// drawOrderCall returns a call on the grant id. The pool "child" has the parent "parent".
func drawOrderCall(t *rapid.T, id string, step int) protocol.Request {
	drawPool := rapid.SampledFrom([]string{"child", "other", "parent"})
	request := protocol.Request{Operation: protocol.OperationGrant, ID: id}
	if step > 0 {
		request.Operation = rapid.SampledFrom([]protocol.Operation{
			protocol.OperationConfirm, protocol.OperationExtend, protocol.OperationRelease, protocol.OperationAmend, protocol.OperationAmend, protocol.OperationCancel,
		}).Draw(t, "operation")
	}
	switch request.Operation {
	case protocol.OperationGrant:
		request.Pool, request.Quantity, request.TTLMillis = drawPool.Draw(t, "pool"), 3, 1000*rapid.Int64Range(0, 1).Draw(t, "ttl")
		if rapid.Bool().Draw(t, "isCart") {
			request.Quantity, request.Cart = 0, &protocol.Cart{Items: []protocol.Item{{Pool: "child", Quantity: 2}, {Pool: "other", Quantity: 2}}}
		}
	case protocol.OperationExtend:
		request.ReleaseID, request.TTLMillis = fmt.Sprint(step), 1000
	case protocol.OperationRelease:
		request.ReleaseID, request.Pool, request.Quantity = fmt.Sprint(step), drawPool.Draw(t, "pool"), rapid.Int64Range(0, 1).Draw(t, "quantity")
	case protocol.OperationAmend:
		items := []protocol.Item{{Pool: "child", Quantity: rapid.Int64Range(-1, 1).Draw(t, "child")}, {Pool: "other", Quantity: 1 - 2*rapid.Int64Range(0, 1).Draw(t, "other")}}
		request.ReleaseID, request.Cart = fmt.Sprint(step), &protocol.Cart{Items: slices.DeleteFunc(items, func(item protocol.Item) bool { return item.Quantity == 0 })}
	default:
		request.IfHeld = request.Operation == protocol.OperationCancel && rapid.Bool().Draw(t, "ifHeld")
	}
	return request
}

func TestResponsesReadsAndEventsAgreeOnEachVersion(t *testing.T) {
	node, closeNode := openSingleNode(t, t.TempDir())
	defer closeNode()
	node.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: "parent", Quantity: 1 << 30})
	node.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: "other", Quantity: 1 << 30})
	node.execute(protocol.Request{Operation: protocol.OperationCreatePool, Pool: "child", Quantity: 1 << 30, Query: &protocol.Query{Ancestors: []string{"parent"}}})
	_, position := node.readEvents(0)
	orderCount := 0
	propertytest.Check(t, func(t *rapid.T) {
		orderCount++
		id, version := fmt.Sprint("order-", orderCount), uint64(0)
		// checkChange expects the next version in the new events, if there are any, and in a read.
		checkChange := func() {
			page := node.execute(protocol.Request{Operation: protocol.OperationReadEvents, Query: &protocol.Query{Position: position, PageSize: 100}}).Report.Events
			events, _ := page.DecodeEvents()
			if position = page.NextPosition; len(events) > 0 {
				version++
			}
			read := node.execute(protocol.Request{Operation: protocol.OperationGetGrant, ID: id}).Grant
			if read.Version != version || slices.ContainsFunc(events, func(event protocol.Event) bool { return event.Version != version }) {
				t.Fatalf("read=%+v events=%+v, expected version=%d", read, events, version)
			}
		}
		var requests []protocol.Request
		var versions []uint64
		for step := range rapid.IntRange(1, 8).Draw(t, "stepCount") {
			request := drawOrderCall(t, id, step)
			response := node.execute(request)
			checkChange()
			isAboutState := response.Code != protocol.CodeReleaseExceedsGrant && response.Code != protocol.CodePoolNotInGrant
			if isAboutState && !response.Replayed && response.Grant.Version != version {
				t.Fatalf("request=%+v got response=%+v, expected version=%d", request, response, version)
			}
			requests, versions = append(requests, request), append(versions, response.Grant.Version)
		}
		node.advanceTime(2 * time.Second)
		checkChange()
		for index, request := range requests {
			if response := node.execute(request); response.Grant.Version != versions[index] {
				t.Fatalf("the repeat of request=%+v got response=%+v, expected version=%d", request, response, versions[index])
			}
		}
	})
}

func TestGrantOfAnEarlierReleaseKeepsVersionZeroInItsReplays(t *testing.T) {
	node, closeNode := openSingleNode(t, extractFixture(t, "testdata/format-5.zip"))
	defer closeNode()
	if version := node.execute(protocol.Request{Operation: protocol.OperationCancel, ID: "confirmed"}).Grant.Version; version != 2 {
		t.Errorf("the first change has version=%d, expected 2", version)
	}
	for _, request := range listFixtureRequests() {
		if response := node.execute(request); response.Grant.Version != 0 {
			t.Errorf("request=%+v got response=%+v, expected version=0", request, response)
		}
	}
}
