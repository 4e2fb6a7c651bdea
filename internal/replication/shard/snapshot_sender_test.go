package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// Without that log, a follower with a large image would fetch one snapshot after another.
func TestLeaderRetainsItsLogDuringASlowInstall(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.runFor(5 * time.Second)
	s.writeInterval = 50 * time.Millisecond // The writes of the wait exceed the log cache, but not retainedLogFactor times it.
	follower := s.nodes[2]
	checkpointer := s.startBlockedInstall(follower)
	s.runFor(2 * uploadTimeout)
	checkpointer.isWriting = false
	s.requireSteadyState(5 * time.Second)
	if count := follower.manager.GetCounters().SnapshotsInstalled; count != 3 {
		t.Errorf("snapshotCount=%d, expected one per shard", count)
	}
}

// The time to transfer an image grows with its size, and so do the writes of that time.
func TestLeaderRetainsALogInProportionToItsRows(t *testing.T) {
	s := startTestSite(t, 3, 0)
	leader, follower := s.nodes[0], s.nodes[2]
	leader.runOnLoop(leader.manager, func() {
		for index := range 200 {
			leader.manager.findReplica(0).leadership.PutRow(fmt.Sprint("hold-", index), make([]byte, 1000))
		}
	})
	s.runFor(time.Second)
	checkpointer := s.startBlockedInstall(follower)
	s.waitUntil(5*time.Second, "node 2 has the image", func() bool { return follower.manager.findReplica(0).download.image != nil })
	imageIndex, fixedLimit := follower.manager.findReplica(0).download.imageIndex, retainedLogFactor*testTuning.LogCacheBytes
	s.waitUntil(time.Minute, "the entries after the image exceed the fixed limit", func() bool {
		return leader.manager.findReplica(0).state.applied.Index > imageIndex+uint64(fixedLimit/raftnode.EntryOverhead)
	})
	snapshotCount := follower.manager.GetCounters().SnapshotsInstalled
	checkpointer.isWriting = false
	s.requireSteadyState(5 * time.Second)
	if count := follower.manager.GetCounters().SnapshotsInstalled - snapshotCount; count != 1 {
		t.Errorf("snapshotCount=%d, expected 1", count)
	}
}

// startBlockedInstall wipes follower. Its install of shard 0 waits until the result's isWriting is cleared.
func (s *testSite) startBlockedInstall(follower *testNode) *checkpointer {
	follower.restartWith(disk.NewMemoryFS())
	s.isDropped = func(_, _ topology.NodeID, sent *envelope) bool { return sent.Chunk != nil }
	s.waitUntil(time.Second, "node 2 fetches a snapshot", func() bool { return follower.manager.findReplica(0).download != nil })
	s.isDropped = nil
	checkpointer := &follower.manager.findReplica(0).checkpointer
	checkpointer.isWriting = true // The install waits as if behind a long checkpoint.
	return checkpointer
}

// startOnlyFollowerBehind leaves the leader of shard 0 with one follower, which needs a snapshot.
func startOnlyFollowerBehind(t *testing.T) *testSite {
	s := startTestSite(t, 3, 0)
	s.nodes[2].kill()
	s.runFor(20 * time.Second)
	s.maxNetworkDelay = 30 * time.Millisecond // Each chunk looks as if it had competed with live traffic.
	s.nodes[1].kill()
	s.nodes[2].start()
	return s
}

func TestSnapshotThatCommitsWaitForIsNotThrottled(t *testing.T) {
	s := startOnlyFollowerBehind(t)
	maxChunkBytes := 0
	s.isDropped = func(_, _ topology.NodeID, sent *envelope) bool {
		if sent.Chunk != nil {
			maxChunkBytes = max(maxChunkBytes, len(sent.Chunk.Data))
		}
		return false
	}
	t.Logf("commitDelay=%v", s.waitForCommit(2*time.Second, 0))
	if initialBytes := urgentChunkFactor * testTuning.ChunkBytes; maxChunkBytes <= 2*initialBytes {
		t.Errorf("maxChunkBytes=%d, expected the chunks to grow from initialBytes=%d", maxChunkBytes, initialBytes)
	}
	if s.nodes[2].manager.GetCounters().SnapshotsInstalled == 0 {
		t.Error("node 2 needed no snapshot")
	}
}

// A snapshot would take time in proportion to the shard's rows, however brief the restart was.
func TestBrieflyStoppedFollowerNeedsNoSnapshot(t *testing.T) {
	for delay := time.Duration(0); delay < tickInterval; delay += tickInterval / 4 { // The election falls anywhere between two ticks.
		checkRestartWithoutSnapshot(t, delay)
	}
}

func checkRestartWithoutSnapshot(t *testing.T, delay time.Duration) {
	s := startTestSite(t, 3, 0)
	s.runFor(delay)
	stopped := s.nodes[2] // It follows shards 0 and 1, and leads shard 2.
	stopped.kill()
	s.runFor(time.Second)
	for _, shard := range s.cluster.ListShards() {
		if size := s.findLeader(shard).manager.findReplica(shard).raft.GetLogSize(); size <= 4*testTuning.LogCacheBytes {
			t.Errorf("shard=%d has logSize=%d, expected several times the cache", shard, size)
		}
	}
	stopped.start()
	s.requireSteadyState(5 * time.Second)
	if count := stopped.manager.GetCounters().SnapshotsInstalled; count > 0 {
		t.Errorf("delay=%v: snapshotCount=%d, expected 0", delay, count)
	}
}

func TestLeaderDropsTheLogOfAFollowerThatStaysDown(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.nodes[2].kill()
	r := s.nodes[0].manager.findReplica(0)
	for range 1500 {
		s.runFor(10 * time.Millisecond)
		if limit := (retainedLogFactor + 2) * testTuning.LogCacheBytes; r.raft.GetLogSize() > limit {
			t.Fatalf("logSize=%d exceeds limit=%d", r.raft.GetLogSize(), limit)
		}
	}
	if size := r.raft.GetLogSize(); size > 2*testTuning.LogCacheBytes {
		t.Errorf("logSize=%d, expected about LogCacheBytes=%d", size, testTuning.LogCacheBytes)
	}
}

// A follower takes no entry before it has installed its snapshot, so the wait grows with the shard.
func TestKnownBugCommitsWaitForALargeSnapshot(t *testing.T) {
	longtest.SkipByDefault(t)
	knownbug.ExpectFailure(t, "timeout=2s while waiting until shard=0 commits", func(t *testing.T) {
		s, leader, follower := newSiteWithOutdatedFollower(t, 32<<10, 256)
		leader.limitBandwidth(follower.id, 2<<20)
		s.nodes[1].kill()
		follower.start()
		s.runFor(time.Second) // Lets the acknowledgements of node 1 arrive.
		s.waitForCommit(2*time.Second, 0)
	})
}
