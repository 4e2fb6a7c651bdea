package shard

import (
	"testing"
	"time"
)

func TestSmallBatchWaitsForCommit(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.waitForCommit(time.Second, 0)
	leadership := s.findLeader(0).manager.findReplica(0).leadership
	for _, test := range []struct {
		inflightSizes []int
		openSize      int
		latency       time.Duration
		expected      bool
	}{
		{nil, 0, time.Second, true},
		{[]int{0}, 0, minQueueingLatency - 1, true},
		{[]int{0}, minPipelinedBytes - 1, minQueueingLatency, false},
		{[]int{bulkBytes - 1}, minPipelinedBytes, time.Second, true},
		{[]int{bulkBytes - 1, 1}, bulkBytes - 1, 0, false},
		{[]int{bulkBytes}, bulkBytes, 0, true},
		{make([]int, maxInflightBatches), bulkBytes, 0, false},
	} {
		leadership.inflight, leadership.open.data = nil, make([]byte, test.openSize)
		leadership.meanCommitLatency = test.latency
		for _, size := range test.inflightSizes {
			leadership.inflight = append(leadership.inflight, &batch{data: make([]byte, size)})
		}
		if actual := leadership.CanPropose(); actual != test.expected {
			t.Errorf("CanPropose=%t with %+v", actual, test)
		}
	}
}

func TestSlowDisksMakeBatchesWait(t *testing.T) {
	s := startTestSite(t, 3, 0)
	for _, node := range s.nodes {
		node.maxDiskDelay = 20 * time.Millisecond
	}
	s.runFor(time.Second)
	if latency := s.findLeader(0).manager.findReplica(0).leadership.meanCommitLatency; latency < 5*time.Millisecond || latency > 60*time.Millisecond {
		t.Errorf("meanCommitLatency=%v, expected about the delay of the disks", latency)
	}
}
