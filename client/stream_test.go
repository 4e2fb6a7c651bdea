package client_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestNewIDsAvoidASlowShard(t *testing.T) {
	for slowIndex := range 3 {
		var slowCount atomic.Int64
		fixture := startFixture(t, noNode, func(node topology.NodeID, _ protocol.Request) protocol.Response {
			if node.GetIndex() == slowIndex {
				slowCount.Add(1)
				time.Sleep(200 * time.Millisecond)
			}
			return responseOK
		})
		const callCount = 150
		for range callCount {
			if err := fixture.grantUnit(makeContext(t), fixture.client.NewIDForPool("show")); err != nil {
				t.Fatal(err)
			}
		}
		if count := slowCount.Load(); count > callCount/15 {
			t.Errorf("shard=%d got slowCount=%d of callCount=%d", slowIndex, count, callCount)
		}
	}
}

func TestNewIDsAvoidAShardWithoutDiskSpace(t *testing.T) {
	for lowIndex := range 3 {
		fixture, lowShard := &fixture{cluster: apitest.NewCluster(3, "fra")}, topology.MakeShardID(0, lowIndex)
		var servers []func()
		for _, id := range fixture.cluster.ListNodes() {
			listener := apitest.Listen(t, fixture.cluster.GetNode(id))
			backend := &apitest.Backend{Cluster: fixture.cluster, Node: id, Respond: apitest.RespondWithSuccess, LowSpaceShards: []topology.ShardID{lowShard}}
			servers = append(servers, func() {
				apitest.Serve(t, httpapi.NewServer(httpapi.Config{Backend: backend, Logger: slog.New(slog.DiscardHandler)}), listener)
			})
		}
		for _, serve := range servers { // Each server reads the addresses of all nodes.
			serve()
		}
		connected := fixture.connectClient(t, "", 0)
		for index := range 100 {
			for _, id := range []string{connected.NewID(), connected.NewIDForPool(fmt.Sprint("show-", index))} {
				if home, _ := fixture.cluster.GetHomeShard(id); home == lowShard {
					t.Fatalf("id=%s names the shard without space", id)
				}
			}
		}
	}
}

func TestWaitingCallsHoldNoConnectionOrGoroutine(t *testing.T) {
	const callCount = 2000
	var arrivedCount atomic.Int64
	unblock := make(chan struct{})
	fixture := startFixture(t, noNode, func(topology.NodeID, protocol.Request) protocol.Response {
		arrivedCount.Add(1)
		<-unblock
		return responseOK
	})
	balancer := startBalancer(t, fixture, true)
	connected := balancer.connectClient(t)
	goroutineCount := runtime.NumGoroutine()
	wait := startGrants(t, connected, callCount)
	for arrivedCount.Load() < callCount {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(600 * time.Millisecond)
	// Each call has its caller's goroutine, and one in the scripted backend.
	extraCount := runtime.NumGoroutine() - goroutineCount - callCount - int(arrivedCount.Load())
	if connectionCount := balancer.connectionCount.Load(); connectionCount > 5 || extraCount > 50 {
		t.Errorf("got connectionCount=%d and extraCount=%d goroutines", connectionCount, extraCount)
	}
	close(unblock)
	wait()
}

func TestRetriesAreLimitedAndResumeAfterwards(t *testing.T) {
	for _, code := range []protocol.Code{protocol.CodeOverloaded, protocol.CodeHomeUnreachable} {
		const callCount = 1000
		var isHealthy atomic.Bool
		var refusalCount atomic.Int64
		fixture := startFixture(t, noNode, func(topology.NodeID, protocol.Request) protocol.Response {
			if isHealthy.Load() {
				return responseOK
			}
			refusalCount.Add(1)
			return protocol.Response{Code: code}
		})
		wait := startGrants(t, fixture.client, callCount)
		time.Sleep(time.Second) // Backoff alone would allow nine attempts of each call.
		isHealthy.Store(true)
		wait()
		if count := refusalCount.Load(); count > 4*callCount {
			t.Errorf("code=%d: got refusalCount=%d for callCount=%d", code, count, callCount)
		}
	}
}

func TestReturnOverloadRelaysTheFirstRefusal(t *testing.T) {
	fixture := startFixture(t, noNode, func(topology.NodeID, protocol.Request) protocol.Response {
		return protocol.Response{Code: protocol.CodeOverloaded}
	})
	config := client.Config{Endpoints: []string{"http://" + fixture.cluster.GetNode(0).ClientAddress}, ReturnOverload: true}
	err := connectAndCall(t, config, func(ctx context.Context, connected *client.Client) error {
		response, err := connected.SendItem(ctx, "a", []byte("{\n\"op\": \"cancel\",\n\"grant_id\": \"a\"\n}\n"))
		if response.Status != 503 || !strings.Contains(string(response.Body), `"reason":"overloaded"`) {
			t.Errorf("got status=%d and body=%s", response.Status, response.Body)
		}
		return err
	})
	if !errors.Is(err, client.ErrOverloaded) || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got err=%v: expected only ErrOverloaded", err)
	}
}

func TestAnotherNameOfANodeIsNoBalancer(t *testing.T) {
	fixture := startFixture(t, noNode, func(node topology.NodeID, _ protocol.Request) protocol.Response {
		return protocol.Response{Code: protocol.CodeOK, Released: int64(node)}
	})
	endpoint := "http://" + strings.Replace(fixture.cluster.GetNode(0).ClientAddress, "127.0.0.1", "localhost", 1)
	err := connectAndCall(t, client.Config{Endpoints: []string{endpoint}}, func(ctx context.Context, connected *client.Client) (err error) {
		for release := (client.Release{}); release.Released != 2 && err == nil; {
			release, err = connected.Release(ctx, client.ReleaseRequest{GrantID: "@fra/2:a"})
		}
		return err
	})
	if err != nil {
		t.Errorf("no call reached the shard's leader: %v", err)
	}
}

func TestCallsBeyondTheWindowWaitInTheClient(t *testing.T) {
	const callCount, burstLimit = 5000, 4096
	var arrivedCount atomic.Int64
	unblock := make(chan struct{})
	fixture := startFixture(t, noNode, func(node topology.NodeID, _ protocol.Request) protocol.Response {
		if node == 0 {
			arrivedCount.Add(1)
		}
		<-unblock
		return responseOK
	})
	wait := startGrants(t, fixture.client, callCount)
	time.Sleep(500 * time.Millisecond)
	if count := arrivedCount.Load(); count >= burstLimit {
		t.Errorf("the leader got arrivedCount=%d calls at once: expected fewer than %d", count, burstLimit)
	}
	close(unblock)
	wait()
}

// startGrants starts concurrent calls for shard fra/0, which must all succeed.
func startGrants(t *testing.T, connected *client.Client, callCount int) (wait func()) {
	var calls sync.WaitGroup
	ctx := makeContext(t)
	for range callCount {
		calls.Go(func() {
			if _, err := connected.Grant(ctx, client.GrantRequest{ID: "@fra/0:a", Pool: "show", Quantity: 1}); err != nil {
				t.Error(err)
			}
		})
	}
	return calls.Wait
}
