package shard

import (
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/protocol"
	"github.com/escrowd/escrowd/internal/topology"
)

func TestLargestMessageFitsInPacket(t *testing.T) {
	maxEntryBytes := maxWholeEntryChunks * Tuning{}.applyDefaults().ChunkBytes
	if size := maxOutboxBytes + maxAppendBytes + maxEntryBytes; size > protocol.MaxReplicationBytes {
		t.Errorf("a message can reach size=%d, but peers decode at most %d", size, protocol.MaxReplicationBytes)
	}
}

func TestOversizedEntriesCommitInBoundedMessages(t *testing.T) {
	maxEnvelopeBytes := maxAppendBytes + maxWholeEntryChunks*testTuning.ChunkBytes
	for seed := range uint64(6) {
		s := newTestSite(t, seed, newTestCluster(3, 0, 3))
		s.startAll()
		s.requireSteadyState(5 * time.Second)
		s.isDropped = func(_, _ topology.NodeID, sent *envelope) bool { return sent.Msgsize() > maxEnvelopeBytes }
		s.lossRate, s.duplicationRate = 0.01, 0.1
		leader := s.findLeader(0)
		leader.host.findReplica(0).leadership.DeleteRow(strings.Repeat("x", 2*maxEnvelopeBytes))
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
