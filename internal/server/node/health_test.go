package node

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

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
