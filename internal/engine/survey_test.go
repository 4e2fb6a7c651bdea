package engine

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestSurveySendsOneQueryPerNodeAndIgnoresEarlierSurveys(t *testing.T) {
	cluster := apitest.NewCluster(200, "a", "b", "c", "d", "e")
	var queries []protocol.StatusMessage
	engine, err := New(Config{
		Cluster: cluster, FS: disk.NewMemoryFS(), Executor: &disk.QueueExecutor{}, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
		Send: func(_ topology.NodeID, packet *protocol.Packet) { queries = append(queries, packet.StatusMessages...) },
	})
	if err != nil {
		t.Fatal(err)
	}
	engine.BeginSurvey()
	engine.RequestReports(cluster.ListNodes())
	if err := engine.Advance(Time{}); err != nil || len(queries) != 999 {
		t.Fatalf("err=%v query_count=%d: expected 999", err, len(queries))
	}
	response := &protocol.Packet{StatusMessages: []protocol.StatusMessage{{SurveyID: queries[0].SurveyID, Report: &protocol.NodeReport{}}}}
	for _, expectedCount := range []int{2, 0} {
		engine.Receive(Time{}, topology.MakeNodeID(1, 0), response)
		if reportCount := len(engine.GetReports()); reportCount != expectedCount {
			t.Errorf("report_count=%d: expected %d", reportCount, expectedCount)
		}
		engine.BeginSurvey()
	}
}

func TestSurveyContinuesOnAReopenedEngine(t *testing.T) {
	cluster := apitest.NewCluster(3, "a")
	engine, err := New(Config{
		Cluster: cluster, FS: disk.NewMemoryFS(), Executor: &disk.QueueExecutor{}, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	engine.RequestReports(cluster.ListNodes())
	if reportCount := len(engine.GetReports()); reportCount != 1 {
		t.Errorf("report_count=%d: expected the node's own report", reportCount)
	}
}
