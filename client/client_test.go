package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestConcurrentCallsReachTheirNodeAndGetTheirOwnResponses(t *testing.T) {
	layout := apitest.NewCluster(3, "fra", "nyc")
	fixture := startFixture(t, noNode, func(node topology.NodeID, request protocol.Request) protocol.Response {
		// Replayed marks a call that missed its node, as one may after a spurious timeout. An id
		// homed in nyc goes to the node of fra that has its index.
		home, _ := layout.GetHomeShard(request.ID)
		return protocol.Response{Code: protocol.CodeOK, Released: request.Quantity, Replayed: node != topology.MakeNodeID(0, home.GetIndex())}
	})
	const callerCount, callCount = 64, 30
	var callers sync.WaitGroup
	var forwardedCount atomic.Int64
	for caller := range int64(callerCount) {
		callers.Go(func() {
			for call := range int64(callCount) {
				quantity := 1 + caller*callCount + call
				release, err := fixture.client.Release(makeContext(t), client.ReleaseRequest{GrantID: fmt.Sprint(quantity), ID: "r", Quantity: quantity})
				if err != nil || release.Released != quantity {
					t.Errorf("got release=%+v and err=%v: expected released=%d", release, err, quantity)
				}
				if release.Replayed {
					forwardedCount.Add(1)
				}
			}
		})
	}
	callers.Wait()
	if count := forwardedCount.Load(); count > callerCount*callCount/4 {
		t.Errorf("forwarded_count=%d calls missed their node", count)
	}
}

func TestSlowItemsDelayNoOtherCall(t *testing.T) {
	unblock := make(chan struct{})
	var slowAttemptCount atomic.Int64
	fixture := startFixture(t, noNode, func(_ topology.NodeID, request protocol.Request) protocol.Response {
		if request.Operation == protocol.OperationRelease {
			slowAttemptCount.Add(1)
			<-unblock
		}
		return responseOK
	})
	const callCount = 50
	var slowCalls, fastCalls sync.WaitGroup
	for range callCount {
		slowCalls.Go(func() {
			if _, err := fixture.client.Release(makeContext(t), client.ReleaseRequest{GrantID: fixture.makeID(0)}); err != nil {
				t.Error(err)
			}
		})
		fastCalls.Go(func() {
			if err := fixture.grantUnit(makeContext(t), fixture.makeID(0)); err != nil {
				t.Error(err)
			}
		})
	}
	fastCalls.Wait()
	time.Sleep(1500 * time.Millisecond) // Without heartbeats, each slow call would be sent three times.
	close(unblock)
	slowCalls.Wait()
	if count := slowAttemptCount.Load(); count > 2*callCount {
		t.Errorf("got slow_attempt_count=%d for call_count=%d", count, callCount)
	}
}

func TestPausedNodeIsAvoidedUntilItResumes(t *testing.T) {
	pausedNode := topology.MakeNodeID(0, 1)
	fixture := startFixture(t, pausedNode, func(node topology.NodeID, _ protocol.Request) protocol.Response {
		return protocol.Response{Code: protocol.CodeOK, Released: int64(node)}
	})
	ctx := makeContext(t)
	getRespondingNode := func() topology.NodeID {
		release, err := fixture.client.Release(ctx, client.ReleaseRequest{GrantID: fixture.makeID(1)})
		if err != nil {
			t.Fatal(err)
		}
		return topology.NodeID(release.Released)
	}
	// Only the first call waits for the response timeout; 20 such waits would take 6 s.
	startedAt := time.Now()
	for range 20 {
		getRespondingNode()
	}
	if elapsed := time.Since(startedAt); elapsed > 3*time.Second {
		t.Errorf("the calls took %s", elapsed)
	}
	fixture.resume()
	for getRespondingNode() != pausedNode {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestOnlyUndecidedResponsesAreRetried(t *testing.T) {
	for code, expected := range map[protocol.Code]error{
		protocol.CodeOverloaded:        nil,
		protocol.CodeTimeout:           nil,
		protocol.CodeHomeUnreachable:   nil,
		protocol.CodeRightsUnreachable: client.ErrRightsUnreachable,
		protocol.CodeSoldOut:           client.ErrSoldOut,
		protocol.CodeCancelled:         client.ErrCancelled,
		protocol.CodeIDConflict:        client.ErrIDConflict,
		protocol.CodePoolNotFound:      client.ErrPoolNotFound,
	} {
		var attemptCount atomic.Int64
		fixture := startFixture(t, noNode, func(_ topology.NodeID, request protocol.Request) protocol.Response {
			if request.ID != "same" {
				t.Errorf("got id=%q", request.ID)
			}
			if attemptCount.Add(1)%3 != 0 {
				return protocol.Response{Code: code}
			}
			return responseOK
		})
		grantErr := fixture.grantUnit(makeContext(t), "same")
		_, adjustErr := fixture.client.AdjustPool(makeContext(t), client.Adjustment{ID: "same", Pool: "show", Delta: -1})
		if !errors.Is(grantErr, expected) || !errors.Is(adjustErr, expected) {
			t.Errorf("code=%d: got errors %v and %v: expected %v", code, grantErr, adjustErr, expected)
		}
	}
}

func TestContextErrorCarriesTheLastFailure(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var attemptCount atomic.Int64
	fixture := startFixture(t, noNode, func(topology.NodeID, protocol.Request) protocol.Response {
		if attemptCount.Add(1) == 3 {
			cancel()
		}
		return protocol.Response{Code: protocol.CodeOverloaded}
	})
	err := fixture.grantUnit(ctx, "a")
	if !errors.Is(err, context.Canceled) || !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrRightsUnreachable) {
		t.Errorf("got err=%v", err)
	}
}

func TestCloseEndsCallsInProgress(t *testing.T) {
	started := make(chan struct{}, 10)
	fixture := startFixture(t, noNode, func(topology.NodeID, protocol.Request) protocol.Response {
		started <- struct{}{}
		<-t.Context().Done()
		return responseOK
	})
	go func() {
		<-started
		fixture.client.Close()
	}()
	for range 2 {
		if err := fixture.grantUnit(makeContext(t), "a"); !errors.Is(err, client.ErrClosed) {
			t.Errorf("got err=%v", err)
		}
	}
}

func TestInvalidRequestFailsAtOnce(t *testing.T) {
	fixture := startFixture(t, noNode, func(topology.NodeID, protocol.Request) protocol.Response { return responseOK })
	for _, request := range []client.GrantRequest{
		{ID: "", Pool: "show", Quantity: 1},
		{ID: "a\xff", Pool: "show", Quantity: 1},
		{ID: "@mars:a", Pool: "show", Quantity: 1},
		{ID: "a", Pool: strings.Repeat("p", 2<<20), Quantity: 1},
		{ID: "a", Pool: "show"},
		{ID: "a", Pool: "show", Quantity: 1, TTL: -time.Nanosecond},
	} {
		if _, err := fixture.client.Grant(makeContext(t), request); !errors.Is(err, client.ErrInvalidRequest) {
			t.Errorf("id=%q: got err=%v", request.ID, err)
		}
	}
}

func TestIncompleteExportEndsWithError(t *testing.T) {
	fixture := startFixture(t, noNode, func(_ topology.NodeID, request protocol.Request) protocol.Response {
		if request.Query.Cursor != "" {
			return protocol.Response{Code: protocol.CodeTimeout}
		}
		return protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{
			Pools: []protocol.PoolCounters{{Pool: "show"}}, Grants: []protocol.Grant{{ID: "a"}}, NextCursor: "a",
		}}
	})
	var errs []error
	for _, err := range fixture.client.ExportGrants(makeContext(t), "show") {
		errs = append(errs, err)
	}
	if len(errs) != 7 || errs[5] != nil || !errors.Is(errs[6], client.ErrUnavailable) {
		t.Errorf("got errors=%v: expected one grant from each of 6 shards, then an error", errs)
	}
}

func TestZeroQuantityDoesNotReleaseEverything(t *testing.T) {
	fixture := startFixture(t, noNode, func(topology.NodeID, protocol.Request) protocol.Response { return responseOK })
	for request, expected := range map[client.ReleaseRequest]error{
		{GrantID: "a", ID: "r", Quantity: 0}:            client.ErrInvalidRequest,
		{GrantID: "a", ID: "r", Quantity: 1, All: true}: client.ErrInvalidRequest,
		{GrantID: "a", ID: "r", All: true}:              nil,
		{GrantID: "a", All: true}:                       nil,
		{GrantID: "a"}:                                  nil,
	} {
		if _, err := fixture.client.Release(makeContext(t), request); !errors.Is(err, expected) {
			t.Errorf("request=%+v: got err=%v, expected %v", request, err, expected)
		}
	}
}
