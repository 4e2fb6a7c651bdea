package shard

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
)

// startWritingSite also returns the leader of shard 0.
func startWritingSite(t *testing.T, writeInterval time.Duration) (*testSite, *replica) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = writeInterval
	s.runFor(4 * tickInterval)
	return s, s.findLeader(0).manager.findReplica(0)
}

func TestOnlyABusyShardMergesItsThirdCopies(t *testing.T) {
	for writeInterval, expectsMerging := range map[time.Duration]bool{2 * time.Millisecond: true, 5 * thirdCopyInterval: false} {
		s, leader := startWritingSite(t, writeInterval)
		appendCount, firstIndex := 0, leader.raft.GetLast().Index
		s.isDropped = func(_, _ topology.NodeID, sent *envelope) bool {
			if sent.Shard == 0 && sent.Raft != nil && sent.Raft.Type == raftnode.Append && len(sent.Raft.Entries) > 0 {
				appendCount++
			}
			return false
		}
		s.runFor(4 * tickInterval)
		batchCount := int(leader.raft.GetLast().Index - firstIndex)
		if batchCount < 4 || expectsMerging && 2*appendCount > 3*batchCount || !expectsMerging && appendCount != 2*batchCount {
			t.Errorf("writeInterval=%v: appendCount=%d for batchCount=%d with expectsMerging=%t", writeInterval, appendCount, batchCount, expectsMerging)
		}
	}
}

func TestPausedPrimaryDelaysCommitsByOneInterval(t *testing.T) {
	s, leader := startWritingSite(t, time.Millisecond)
	for range 4 {
		s.runFor(tickInterval + s.drawDelay(tickInterval))
		primary, lastIndex := s.nodes[leader.supervisor.primary.GetNode()], leader.raft.GetLast().Index
		primary.isPaused = true
		s.waitUntil(3*thirdCopyInterval, "a later entry commits", func() bool { return leader.raft.GetCommit() > lastIndex })
		if s.runFor(thirdCopyInterval); leader.supervisor.primary.GetNode() == primary.id {
			t.Errorf("the paused node=%d is still the primary", primary.id)
		}
		primary.resume()
	}
}

// No later batch or heartbeat is needed to carry it.
func TestDeferredAppendLeavesWhenItIsDue(t *testing.T) {
	s, leader := startWritingSite(t, time.Millisecond)
	for range 4 {
		var deferred *deferredAppend
		s.waitUntil(time.Second, "an append is deferred", func() bool {
			for _, member := range leader.supervisor.followerList {
				if member.deferred.message != nil {
					deferred = &member.deferred
				}
			}
			return deferred != nil
		})
		if m := leader.manager; m.GetNextDeadline() > m.now+deferred.dueAt-m.clock || deferred.dueAt > m.clock+thirdCopyInterval {
			t.Errorf("deadline=%v and dueAt=%v at now=%v and clock=%v", m.GetNextDeadline(), deferred.dueAt, m.now, m.clock)
		}
		message := deferred.message
		if s.runFor(thirdCopyInterval + time.Millisecond); deferred.message == message {
			t.Errorf("the append after index=%d is still deferred", message.Index)
		}
	}
}
