package shard

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
)

func TestBatchesOfATickShareTheThirdCopy(t *testing.T) {
	const batchCount = 3
	s := startTestSite(t, 3, 0)
	s.writeInterval = 0
	s.runFor(2*timeouts.tick + timeouts.tick/4 - s.now%timeouts.tick)
	countFsyncs := func(counters Counters) uint64 { return counters.Fsyncs }
	messageCount, fsyncCount := s.messageCount, s.sumCounter(countFsyncs)
	node := s.nodes[0]
	node.manager.findReplica(0).supervisor.hedge.timeout = 5 * time.Millisecond
	for range batchCount {
		node.runOnLoop(node.manager, func() { node.writers[0].write(s.random) })
		s.runFor(10 * time.Millisecond)
	}
	if count := s.messageCount - messageCount; count != 2*batchCount {
		t.Errorf("messageCount=%d, expected %d", count, 2*batchCount)
	}
	otherCount := 0
	s.isDropped = func(_, _ topology.NodeID, sent *envelope) bool {
		if sent.Raft == nil || (sent.Raft.Type != raftnode.Heartbeat && sent.Raft.Type != raftnode.HeartbeatResponse) {
			otherCount++
		}
		return false
	}
	s.runFor(time.Second)
	if count := s.sumCounter(countFsyncs) - fsyncCount; count != 2*batchCount+1 || otherCount != 2 || !s.hasConverged(0) {
		t.Errorf("fsyncCount=%d otherCount=%d hasConverged=%t, expected %d, 2 and true", count, otherCount, s.hasConverged(0), 2*batchCount+1)
	}
}

func TestPausedPrimaryDelaysCommitsBriefly(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = time.Millisecond
	for range 10 {
		s.runFor(s.drawDelay(time.Second))
		primary := s.nodes[s.nodes[0].manager.findReplica(0).supervisor.getPrimary().GetNode()]
		primary.isPaused = true
		s.waitForCommit(8*time.Millisecond, 0)
		primary.resume()
	}
}

func TestHedgeRateDoesNotGrowWithLatency(t *testing.T) {
	const batchCount = 2000
	random := rand.New(rand.NewPCG(1, 0))
	for _, meanLatency := range []time.Duration{time.Millisecond, 5 * time.Millisecond, 30 * time.Millisecond} {
		var timer hedgeTimer
		var clock time.Duration
		expiredCount := 0
		for index := uint64(1); index <= batchCount; index++ {
			timer.awaitEntry(clock, index)
			if clock += time.Duration(random.ExpFloat64() * float64(meanLatency)); timer.hasExpired(clock) {
				expiredCount++
			}
			timer.recordAcknowledgement(clock, 1, index)
		}
		if expiredCount < batchCount/20 || expiredCount > batchCount/8 {
			t.Errorf("meanLatency=%v: expiredCount=%d, expected about a tenth of batchCount=%d", meanLatency, expiredCount, batchCount)
		}
	}
}
