package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// limitBandwidth queues what the running process of n sends to target, in order and with the transport's bound.
func (n *testNode) limitBandwidth(target topology.NodeID, bytesPerSecond int) {
	const maxBacklogBytes = 8 << 20
	s := n.site
	var idleAt time.Duration
	getDuration := func(byteCount int) time.Duration {
		return time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
	}
	n.manager.outbox.send = func(to topology.NodeID, message []byte) {
		if to != target {
			s.send(n.id, to, message)
		} else if idleAt-s.now < getDuration(maxBacklogBytes) {
			idleAt, message = max(idleAt, s.now)+getDuration(len(message)), slices.Clone(message)
			s.schedule(idleAt-s.now, func() { s.send(n.id, to, message) })
		}
	}
}

// newSiteWithOutdatedFollower returns a site whose stopped follower needs a snapshot.
func newSiteWithOutdatedFollower(t *testing.T, valueBytes, valueCount int) (s *testSite, leader, follower *testNode) {
	s = newTestSite(t, 1, newTestCluster(3, 0, 3))
	s.tuning, s.writeInterval = Tuning{LogCacheBytes: 64 << 10}, 100*time.Millisecond
	s.model.isDivergenceAllowed = true // Skips a hash of all rows at each entry.
	s.startAll()
	s.requireSteadyState(5 * time.Second)
	leader, follower = s.nodes[0], s.nodes[2]
	follower.kill()
	for index := range valueCount {
		leader.runOnLoop(leader.manager, func() {
			leader.manager.findReplica(0).leadership.PutRow(fmt.Sprint("hold-", index), make([]byte, valueBytes))
			leader.manager.findReplica(0).leadership.PutRecord(fmt.Sprint("hold-", index), make([]byte, valueBytes))
		})
		s.runFor(20 * time.Millisecond)
	}
	s.runFor(time.Second)
	return s, leader, follower
}

func TestSnapshotCrossesASlowLink(t *testing.T) {
	const valueBytes, valueCount = 32 << 10, 256 // Of the rows, and of the records.
	for _, megabitsPerSecond := range []int{2, 20} {
		for _, isUrgent := range []bool{false, true} {
			t.Run(fmt.Sprintf("megabitsPerSecond=%d isUrgent=%t", megabitsPerSecond, isUrgent), func(t *testing.T) {
				t.Parallel()
				s, leader, follower := newSiteWithOutdatedFollower(t, valueBytes, valueCount)
				if isUrgent {
					s.nodes[1].kill()
				}
				bytesPerSecond := megabitsPerSecond * 1_000_000 / 8
				leader.limitBandwidth(follower.id, bytesPerSecond)
				follower.start()
				idealDuration := 2 * valueBytes * valueCount * time.Second / time.Duration(bytesPerSecond)
				duration := s.waitUntil(2*idealDuration, "node 2 has the rows", func() bool {
					return follower.manager.findReplica(0).state.rows.CountRows() >= valueCount
				})
				t.Logf("duration=%v idealDuration=%v", duration, idealDuration)
				s.waitForCommit(2*time.Second, 0)
			})
		}
	}
}

func TestVoterIsNotHealthyUntilItHasItsSnapshot(t *testing.T) {
	const valueBytes, valueCount = 32 << 10, 256
	s, leader, follower := newSiteWithOutdatedFollower(t, valueBytes, valueCount)
	leader.limitBandwidth(follower.id, 2<<20)
	follower.start()
	s.waitUntil(20*time.Second, "every voter is healthy", func() bool { return leader.manager.GetStatus()[0].HealthyVoterCount == 3 })
	if rowCount := follower.manager.findReplica(0).state.rows.CountRows(); rowCount < valueCount {
		t.Errorf("a healthy voter has rowCount=%d, expected %d", rowCount, valueCount)
	}
}

// Heartbeats wait behind the appends. See journal/bug-only-follower-needs-snapshot.md.
func TestKnownBugCatchUpOnASlowLinkRepeatsTheElection(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "during the catch-up, expected 1", func(t *testing.T) {
		s := newTestSite(t, 1, newTestCluster(3, 0, 3))
		s.tuning, s.writeInterval = Tuning{}, 100*time.Millisecond
		s.model.isDivergenceAllowed = true // Skips a hash of all rows at each entry.
		s.startAll()
		s.requireSteadyState(5 * time.Second)
		leader, follower := s.nodes[0], s.nodes[2]
		follower.kill()
		for index := range 256 {
			s.writeToFirstShard(func(l *Leadership) { l.PutRecord(fmt.Sprint("hold-", index), make([]byte, 32<<10)) })
		}
		s.runFor(time.Second)
		leader.limitBandwidth(follower.id, 20_000_000/8)
		follower.start()
		s.nodes[1].kill()
		before := s.countElections()
		s.runFor(tickInterval) // Lets the acknowledgements of node 1 arrive.
		s.waitForCommit(20*time.Second, 0)
		if count := s.countElections() - before; count > 1 { // Shard 1 has lost its leader.
			t.Fatalf("electionCount=%d during the catch-up, expected 1", count)
		}
	})
}
