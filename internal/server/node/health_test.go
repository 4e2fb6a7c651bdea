package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/httpapi"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// startTestNode runs one node of site b, whose peers are all down, and its HTTP server. The node at index 3 is a spare.
func startTestNode(t *testing.T, nodeIndex int, preparations ...func(*Node)) (node *Node, baseURL string, stopLoop func()) {
	cluster, logger := apitest.NewCluster(3, "a", "b"), slog.New(slog.DiscardHandler)
	cluster.Sites[1].Nodes = append(cluster.Sites[1].Nodes, topology.Node{Name: "b-3", Host: "b-3"})
	listener := apitest.Listen(t, &cluster.Sites[1].Nodes[nodeIndex])
	node, err := Open(Config{
		Cluster: cluster, Node: topology.MakeNodeID(1, nodeIndex), DataDirectory: t.TempDir(), WatermarkDirectory: t.TempDir(),
		PeerListenAddress: "127.0.0.1:0", Logger: logger,
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, prepareNode := range preparations {
		prepareNode(node)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := node.Run(ctx); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(running.Wait)
	apitest.Serve(t, httpapi.NewServer(httpapi.Config{Backend: node, Logger: logger}), listener)
	return node, "http://" + listener.Addr().String(), func() { cancel(); running.Wait() }
}

func TestNodeWithoutItsLoopRespondsTruthfully(t *testing.T) {
	longtest.SkipByDefault(t)
	for _, isBlocked := range []bool{true, false} {
		t.Run(fmt.Sprint("isBlocked=", isBlocked), func(t *testing.T) {
			node, baseURL, stopLoop := startTestNode(t, 0)
			if isBlocked {
				node.inbox.addCallback(func() { <-t.Context().Done() })
			} else {
				stopLoop()
			}
			client := &http.Client{Timeout: 20 * loopQueryTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
			for call, expected := range map[string]apitest.Response{
				"GET /v1/cluster":        {Status: 503, Body: "unavailable"},
				"GET /v1/cluster/status": {Status: 503, Body: "unavailable"},
				"GET /readyz":            {Status: 503, Body: "not_ready"},
				"GET /metrics":           {Status: 200, Body: "escrowd_ready 0"},
				"GET /dashboard/report":  {Status: 200, Body: `"b-0"`},
				"POST /v1/ids":           {Status: 200, Body: `"@b/`},
			} {
				t.Run(call, func(t *testing.T) {
					apitest.SendRequest(t, client, apitest.MakeRequest(t, baseURL, call, nil)).AssertContains(t, expected.Status, expected.Body)
				})
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			node.TransferLeaderships(ctx)
		})
	}
}

func TestReopenContinuesAHandOver(t *testing.T) {
	node, _, _ := startTestNode(t, 0)
	node.TransferLeaderships(t.Context())
	node.runOnLoop(func() {
		if err := errors.Join(node.closeEngine(), node.openEngine()); err != nil || !node.engine.GetReplicaManager().IsReadyToStop() {
			t.Errorf("err=%v: the reopened engine would accept leaderships", err)
		}
	})
}

// A spare that probed only when it was checked reported the evidence of the previous check, or none.
func TestNodeProbesItsShardWithoutBeingChecked(t *testing.T) {
	node, _, _ := startTestNode(t, 3)
	apitest.WaitUntil(t, "the spare has found that its shard has no leader", func() bool {
		return slices.ContainsFunc(node.GetStatus().Shards, func(status protocol.ShardStatus) bool { return status.IsLeaderMissing })
	})
}

func startSingleNode(t *testing.T) *Node {
	t.Helper()
	cluster := &topology.Cluster{ID: t.Name(), ReplicaCount: 1, Sites: []topology.Site{{Name: "fra", ShardCount: 1, Nodes: []topology.Node{{Name: "fra-0"}}}}}
	node, err := Open(Config{
		Cluster: cluster, DataDirectory: t.TempDir(), WatermarkDirectory: t.TempDir(), PeerListenAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- node.Run(ctx) }()
	t.Cleanup(func() {
		stop()
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	return node
}

func TestBlockedLoopIsReportedAsStalled(t *testing.T) {
	node := startSingleNode(t)
	ctx, unblock := context.WithTimeout(t.Context(), 10*time.Second)
	node.inbox.addCallback(func() { <-ctx.Done() })
	if replica := node.GetStatus().Replicas[0]; !replica.IsStalled || node.IsReady() || ctx.Err() != nil {
		t.Errorf("replica=%+v ctx.Err=%v, expected a stall to be reported while the loop is blocked", replica, ctx.Err())
	}
	if reports := node.SurveyNodes(); reports != nil || ctx.Err() != nil {
		t.Errorf("reports=%v ctx.Err=%v, expected nil while the loop is blocked", reports, ctx.Err())
	}
	unblock()
	node.runOnLoop(func() {})
	if reports := node.SurveyNodes(); len(reports) != 1 {
		t.Errorf("reports=%v, expected that of the node", reports)
	}
	if replica := node.GetStatus().Replicas[0]; replica.IsStalled {
		t.Errorf("replica=%+v, expected the stall to end", replica)
	}
}
