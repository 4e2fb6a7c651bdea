package httpapi

import (
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/affinity"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestClientsSpreadTheirStreamsOverTheFirstShards(t *testing.T) {
	const shardCount, clientCount, subsetSize = 40, 40, 4
	const meanCount = clientCount * subsetSize / affinity.MinWidth
	for _, endpointCount := range []int{1, 3, 10, 30, shardCount} {
		cluster, servers := apitest.NewCluster(shardCount, "fra"), []*Server{}
		listeners := []net.Listener{}
		for _, node := range cluster.ListNodes() {
			listeners = append(listeners, apitest.Listen(t, cluster.GetNode(node)))
		}
		for index, node := range cluster.ListNodes() {
			servers = append(servers, NewServer(Config{Backend: &apitest.Backend{Cluster: cluster, Node: node}, Logger: slog.New(slog.DiscardHandler)}))
			apitest.Serve(t, servers[index], listeners[index])
		}
		for index := range clientCount {
			connected, err := client.Connect(t.Context(), client.Config{Endpoints: []string{"http://" + listeners[index%endpointCount].Addr().String()}})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(connected.Close)
			connected.NewID()
		}
		streamCounts := waitForStreams(servers, clientCount*subsetSize)
		if slices.Max(streamCounts[affinity.MinWidth:]) > 0 || slices.Max(streamCounts) > meanCount*9/8 {
			t.Errorf("endpointCount=%d: got streamCounts=%v, expected about meanCount=%d at the first shards only", endpointCount, streamCounts, meanCount)
		}
	}
}

// waitForStreams returns each server's number of streams, once they add up to expectedCount or after 10 s.
func waitForStreams(servers []*Server, expectedCount int64) []int64 {
	streamCounts := make([]int64, len(servers))
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
		var totalCount int64
		for index, server := range servers {
			streamCounts[index] = server.streams.count.Load()
			totalCount += streamCounts[index]
		}
		if totalCount >= expectedCount || time.Now().After(deadline) {
			return streamCounts
		}
	}
}
