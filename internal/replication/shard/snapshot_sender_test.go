package shard

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// Without that log, a follower with a large image would fetch one snapshot after another.
func TestLeaderRetainsItsLogDuringASlowInstall(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.runFor(5 * time.Second)
	s.writeInterval = 50 * time.Millisecond // The writes of the wait exceed the log cache, but not retainedLogFactor times it.
	follower := s.nodes[2]
	follower.restartWith(disk.NewMemoryFS())
	s.isDropped = func(_, _ topology.NodeID, sent *envelope) bool { return sent.Chunk != nil }
	s.waitUntil(time.Second, "node 2 fetches a snapshot", func() bool { return follower.host.findReplica(0).download != nil })
	s.isDropped = nil
	checkpointer := &follower.host.findReplica(0).checkpointer
	checkpointer.isWriting = true // The install waits as if behind a long checkpoint.
	s.runFor(2 * uploadTimeout)
	checkpointer.isWriting = false
	s.requireSteadyState(5 * time.Second)
	if count := follower.host.GetCounters().SnapshotsInstalled; count != 3 {
		t.Errorf("snapshotCount=%d, expected one per shard", count)
	}
}
