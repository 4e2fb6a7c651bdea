package client_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// Without WebSocket, the client decodes JSON bodies, so that case also compares the binary results with those.
func TestBatchHasTheResultsOfSingleCalls(t *testing.T) {
	fixture := startFixture(t, noNode, func(_ topology.NodeID, request protocol.Request) protocol.Response {
		response := apitest.RespondWithSuccess(request)
		switch response.Grant.Reference = "order"; {
		case request.Pool == "empty":
			response.Code = protocol.CodeSoldOut
		case request.Operation == protocol.OperationAmend:
			response.Grant.Pool, response.Grant.Cart = "", &protocol.Cart{Items: []protocol.Item{{Pool: "show", Quantity: 3, Remaining: 2}}}
		case request.Operation == protocol.OperationExtend:
			response.Grant.State, response.Replayed, response.GrantState = protocol.StateHeld, true, protocol.StateExpired
		}
		return response
	})
	items := []client.Item{{Pool: "b", Quantity: 1}, {Pool: "a", Quantity: 2}}
	grants := []client.GrantRequest{
		{ID: "@fra/0:a", Pool: "show", Quantity: 2, TTL: time.Minute, Reference: "<r>", Channel: "fans"}, {ID: "@fra/1:b", Items: items},
		{ID: "@fra/2:c", AnyOf: []string{"a", "show"}, Quantity: 3, MinQuantity: 1}, {ID: "@nyc:d", Pool: "empty", Quantity: 1},
		{ID: "@fra:e", Pool: "show", Quantity: 1, TTL: -time.Nanosecond}, {ID: "@fra:\xff", Pool: "show", Quantity: 1}, {ID: "@ams:f", Pool: "show", Quantity: 1},
	}
	extension, amendment := client.ExtendRequest{GrantID: "g", ID: "x", TTL: time.Second}, client.AmendRequest{GrantID: "g", ID: "y", Add: items}
	ctx, single := makeContext(t), fixture.client
	var expected []client.Result
	addExpected := func(grant client.Grant, err error) {
		expected = append(expected, client.Result{Grant: grant, Err: err})
	}
	for _, request := range grants {
		addExpected(single.Grant(ctx, request))
	}
	addExpected(single.Confirm(ctx, "g"))
	addExpected(single.Extend(ctx, extension))
	addExpected(single.Amend(ctx, amendment))
	addExpected(single.Cancel(ctx, "g"))
	release, err := single.Release(ctx, client.ReleaseRequest{GrantID: "g"})
	expected = append(expected, client.Result{Release: release, Err: err})
	if !errors.Is(expected[3].Err, client.ErrSoldOut) || !errors.Is(expected[4].Err, client.ErrInvalidRequest) || expected[0].Grant.ExpiresAt.IsZero() {
		t.Fatalf("got single results=%+v", expected)
	}
	for _, connected := range []*client.Client{single, startBalancer(t, fixture, false).connectClient(t)} {
		batch := connected.NewBatch()
		for range 2 {
			for _, request := range grants {
				batch.AddGrant(request)
			}
			batch.AddConfirm("g", client.DurabilityLocal)
			batch.AddExtension(extension)
			batch.AddAmendment(amendment)
			batch.AddCancel("g")
			batch.AddRelease(client.ReleaseRequest{GrantID: "g"})
			if results := batch.Send(ctx); !reflect.DeepEqual(results, expected) {
				t.Errorf("got results=%+v, expected %+v", results, expected)
			}
		}
		if results := batch.Send(ctx); len(results) != 0 {
			t.Errorf("an empty batch has results=%+v", results)
		}
	}
}

func TestBatchRetriesACallWhileAnotherWaits(t *testing.T) {
	var firstAttempt sync.Once
	retried := make(chan struct{})
	fixture := startFixture(t, noNode, func(_ topology.NodeID, request protocol.Request) protocol.Response {
		response := responseOK
		if strings.HasSuffix(request.ID, "waiting") {
			<-retried
		} else if firstAttempt.Do(func() { response.Code = protocol.CodeOverloaded }); response.Code == protocol.CodeOK {
			close(retried)
		}
		return response
	})
	batch := fixture.client.NewBatch()
	batch.AddCancel("@fra/0:waiting")
	batch.AddCancel("@fra/0:refused")
	if results := batch.Send(makeContext(t)); results[0].Err != nil || results[1].Err != nil || results[1].Grant.ID != "@fra/0:refused" {
		t.Errorf("got results=%+v, expected two successes", results)
	}
}

func TestLateResultsOfAnEndedBatchReachNoLaterCall(t *testing.T) {
	const callCount = 200
	unblock := make(chan struct{})
	fixture := startFixture(t, noNode, func(_ topology.NodeID, request protocol.Request) protocol.Response {
		if strings.HasSuffix(request.ID, "late") {
			<-unblock
			return protocol.Response{Code: protocol.CodeSoldOut}
		}
		return responseOK
	})
	batch := fixture.client.NewBatch()
	batch.AddGrant(client.GrantRequest{ID: "@fra/0:prompt", Pool: "show", Quantity: 1})
	for index := range callCount {
		batch.AddGrant(client.GrantRequest{ID: fmt.Sprint("@fra/0:", index, "late"), Pool: "show", Quantity: 1})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	for index, result := range batch.Send(ctx) {
		if errors.Is(result.Err, context.DeadlineExceeded) != (index > 0) {
			t.Fatalf("call=%d has error=%v: expected only the blocked calls to reach the deadline", index, result.Err)
		}
	}
	for index := range callCount {
		batch.AddGrant(client.GrantRequest{ID: fmt.Sprint("@fra/0:", index), Pool: "show", Quantity: int64(index) + 1})
	}
	close(unblock)
	for index, result := range batch.Send(makeContext(t)) {
		if result.Err != nil || result.Grant.Quantity != int64(index)+1 {
			t.Fatalf("call=%d has result=%+v, expected its own grant", index, result)
		}
	}
}

func TestBatchCanExceedTheQueueOfALink(t *testing.T) {
	const callCount = 70_000
	batch := startFixture(t, noNode, func(topology.NodeID, protocol.Request) protocol.Response { return responseOK }).client.NewBatch()
	for index := range callCount {
		batch.AddGrant(client.GrantRequest{ID: "@fra/0:a", Pool: "show", Quantity: int64(index) + 1})
	}
	results := batch.Send(t.Context())
	for index := range callCount {
		if result := results[index]; result.Err != nil || result.Grant.Quantity != int64(index)+1 {
			t.Fatalf("call=%d has result=%+v, expected its own grant", index, result)
		}
	}
}

func TestBatchLeavesAPausedNode(t *testing.T) {
	fixture := startFixture(t, topology.MakeNodeID(0, 1), func(topology.NodeID, protocol.Request) protocol.Response { return responseOK })
	batch := fixture.client.NewBatch()
	for index := range 300 {
		batch.AddCancel(fmt.Sprintf("@fra/%d:%d", index%3, index))
	}
	for index, result := range batch.Send(makeContext(t)) {
		if result.Err != nil {
			t.Fatalf("call=%d has error=%v", index, result.Err)
		}
	}
	fixture.client.Close()
	if batch.AddCancel("a"); !errors.Is(batch.Send(makeContext(t))[0].Err, client.ErrClosed) {
		t.Error("a batch of a closed client did not get ErrClosed")
	}
}
