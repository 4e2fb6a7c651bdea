package shard

import (
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestLargestMessageFitsInPacket(t *testing.T) {
	maxEntryBytes := maxWholeEntryChunks * Tuning{}.applyDefaults().ChunkBytes
	if size := maxOutboxBytes + raftnode.MaxAppendBytes + maxEntryBytes; size > protocol.MaxReplicationBytes {
		t.Errorf("a message can reach size=%d, but peers decode at most %d", size, protocol.MaxReplicationBytes)
	}
}

func TestOversizedEntriesCommitInBoundedMessages(t *testing.T) {
	maxEnvelopeBytes := raftnode.MaxAppendBytes + maxWholeEntryChunks*testTuning.ChunkBytes
	for seed := range longtest.SampleSeeds(6) {
		s := newTestSite(t, seed, newTestCluster(3, 0, 3))
		s.startAll()
		s.requireSteadyState(5 * time.Second)
		s.isDropped = func(_, _ topology.NodeID, sent *envelope) bool { return sent.Msgsize() > maxEnvelopeBytes }
		s.lossRate, s.duplicationRate = 0.01, 0.1
		leader := s.findLeader(0)
		leader.manager.findReplica(0).leadership.DeleteRow(strings.Repeat("x", 2*maxEnvelopeBytes))
		s.runFor(50 * time.Millisecond)
		if seed%2 == 1 { // A restart of the sender or of a receiver interrupts the transfer.
			interrupted := s.nodes[seed/2]
			interrupted.restartWith(interrupted.fs)
		}
		s.waitForCommit(10*time.Second, 0)
		s.lossRate, s.duplicationRate = 0, 0
		s.requireSteadyState(10 * time.Second)
	}
}

// The follower acknowledges the entry before the oversized one, and rejects the append after it.
func TestOversizedEntryCausesNoResendLoopWhileTheLeadersDiskIsSlow(t *testing.T) {
	const maxAppendCount = 100
	s := startTestSite(t, 3, 0)
	s.writeInterval = 0
	s.runFor(2 * tickInterval)
	appendCount := 0
	s.isDropped = func(from, _ topology.NodeID, sent *envelope) bool {
		if from == 0 && sent.Shard == 0 && sent.Raft != nil && len(sent.Raft.Entries) > 0 && sent.Raft.Fragment == nil {
			appendCount++
		}
		return appendCount > maxAppendCount || sent.FragmentRequest != nil // The transfer stays in progress.
	}
	leader := s.nodes[0]
	leader.maxDiskDelay = time.Hour
	for _, size := range []int{1, raftnode.MaxAppendBytes * 3 / 4, raftnode.MaxAppendBytes / 2} {
		leader.runOnLoop(leader.manager, func() {
			leadership := leader.manager.findReplica(0).leadership
			leadership.DeleteRow(strings.Repeat("x", size))
			leadership.Propose()
		})
	}
	s.runFor(2 * tickInterval)
	if appendCount == 0 || appendCount > maxAppendCount {
		t.Errorf("appendCount=%d, expected 1 to %d", appendCount, maxAppendCount)
	}
}
