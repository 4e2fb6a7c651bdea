package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
)

// A node cannot tell its own slowness from that of its peers. So each leader tells its followers their latency, and a node
// takes the lowest that it is told, which omits the delays of any one observer. journal/slow-nodes.md derives the values.
const (
	// One latency is much higher than another if it is slowFactor times as high, and higher by slowMargin. The margin
	// exceeds the wait for a paced flush.
	slowFactor = 2
	slowMargin = 12 * time.Millisecond
	// stalledWriteFactor replaces slowFactor when a single write is compared with the longest of a window.
	stalledWriteFactor = 4
	// maxSuccessorLatency excludes sites in which all nodes are so slow that a window holds few independent samples.
	maxSuccessorLatency = 120 * time.Millisecond
)

func isMuchHigher(latency, reference time.Duration) bool {
	return latency > max(slowFactor*reference, reference+slowMargin)
}

// recordTickDelay counts a stall twice if it has skipped a tick. One stall, however long, then moves no quantile.
func (m *ReplicaManager) recordTickDelay(delay time.Duration) {
	for range min(1+delay/tickInterval, 2) {
		m.tickDelays.addSample(delay)
	}
}

// selectLower ignores a summary that is unknown.
func selectLower(left, right latencySummary) latencySummary {
	if left.Median == 0 || right.Median == 0 {
		return cmp.Or(left, right)
	}
	return latencySummary{Median: min(left.Median, right.Median), UpperQuartile: min(left.UpperQuartile, right.UpperQuartile)}
}

// getReportedLatency returns the lowest latency that the leaders of other shards measure for this node.
func (m *ReplicaManager) getReportedLatency() (lowest latencySummary, reportCount int) {
	for _, r := range m.replicas {
		if r.supervisor == nil && r.reportedLatency.Median > 0 && m.clock < r.election.lastContact+electionTimeout {
			lowest = selectLower(lowest, r.reportedLatency)
			reportCount++
		}
	}
	return lowest, reportCount
}

func (m *ReplicaManager) getLatestFlushDuration() time.Duration {
	if m.log.durableOffset < m.log.flushedOffset {
		return max(m.log.flushDuration, m.clock-m.log.progressTime)
	}
	return m.log.flushDuration
}

func (r *replica) describeHealth() *nodeHealth {
	m := r.manager
	latency, reportCount := m.getReportedLatency()
	if reportCount < 2 {
		// The only observer may be slow itself. Commits are a last resort, because a stalled node starts none.
		for _, leadership := range m.leaderships {
			latency = selectLower(latency, leadership.replica.supervisor.commits.getCurrentSummary())
		}
	}
	return &nodeHealth{
		Latency: latency, TickDelay: m.tickDelays.summary.UpperQuartile,
		IsBackingOff: r.returnBackoff.isActive(m.clock), LeadershipCount: len(m.leaderships), SpaceLevel: uint8(m.space.level),
		FlushDuration: m.getLatestFlushDuration(),
	}
}

// measureLatencies must run after each append and each acknowledgement, before the clock advances.
func (s *supervisor) measureLatencies() {
	r := s.replica
	lastIndex, ownIndex := r.raft.GetLast().Index, s.durableIndex
	if r.state.records.IsBacklogged() {
		ownIndex = r.state.applied.Index
	}
	s.ownWrites.recordProgress(r.manager.clock, ownIndex, lastIndex)
	s.commits.recordProgress(r.manager.clock, min(r.raft.GetCommit(), ownIndex), lastIndex)
	for _, member := range s.followerList {
		member.writes.recordProgress(r.manager.clock, member.match, member.deferred.getSentIndex(lastIndex))
	}
}

func (s *supervisor) getOwnMedianLatency() time.Duration {
	m := s.replica.manager
	reported, _ := m.getReportedLatency()
	return max(s.ownWrites.getCurrentSummary().Median, reported.Median, m.tickDelays.summary.Median)
}

// compareWithFollowers runs once per tick.
func (s *supervisor) compareWithFollowers() {
	s.ownWrites.handleTick()
	s.commits.handleTick()
	if !slices.ContainsFunc(s.followerList, func(member *follower) bool { return member.fasterSince != 0 }) {
		s.healthyTicks++
	}
	for _, member := range s.followerList {
		member.writes.handleTick()
		if member.fasterSince = cmp.Or(member.fasterSince, s.replica.manager.now); !s.isMuchFaster(member) {
			member.fasterSince = 0
		}
	}
}

func (s *supervisor) shouldYieldTo(candidate *follower) bool {
	if s.ownWrites.currentWait >= electionTimeout {
		// One write is as late as a failed leader. Reports would be out of date, and a backoff would cost more than it saves.
		writes := &candidate.writes
		return s.ownWrites.currentWait > stalledWriteFactor*slices.Max(writes.samples[:]) && writes.summary.UpperQuartile < electionTimeout
	}
	if !isMuchHigher(s.getOwnMedianLatency(), candidate.health.FlushDuration) {
		return false // All disks may have just become slow, which the candidate's quantiles do not show yet.
	}
	// An idle shard delays no request, so an election would gain nothing.
	return s.ownWrites.idleTicks <= maxYieldIdleTicks && candidate.fasterSince != 0 &&
		s.replica.manager.now-candidate.fasterSince >= s.getConfirmationDelay(candidate)
}

// isMuchFaster reports whether candidate's bad ticks are much better than this node's ordinary ones.
func (s *supervisor) isMuchFaster(candidate *follower) bool {
	latency := candidate.getLatency()
	return latency.Median > 0 && latency.UpperQuartile < maxSuccessorLatency && isMuchHigher(s.getOwnMedianLatency(), latency.UpperQuartile)
}

func (member *follower) getLatency() latencySummary {
	latency := cmp.Or(member.health.Latency, member.writes.summary)
	latency.UpperQuartile = max(latency.UpperQuartile, member.health.TickDelay)
	return latency
}

// isFitToLead compares the opposite quantiles to isMuchFaster, which leaves a range in which leadership stays where it is.
func (s *supervisor) isFitToLead(candidate *follower) bool {
	health := candidate.health
	return !health.IsBackingOff && !isMuchHigher(max(health.Latency.UpperQuartile, health.TickDelay), s.getOwnMedianLatency())
}

// selectFasterSuccessor returns the much faster successor that leads the fewest shards, or 0.
func (s *supervisor) selectFasterSuccessor() (selected group.MemberID) {
	for _, id := range s.listSuccessors() {
		candidate := s.getFollower(id)
		if s.shouldYieldTo(candidate) && (selected == 0 || candidate.health.LeadershipCount < s.getFollower(selected).health.LeadershipCount) {
			selected = id
		}
	}
	return selected
}

// yieldLeadership does not wait for the batches in flight, as the library's transfer would. Their calls are repeated.
func (s *supervisor) yieldLeadership(successor group.MemberID) {
	r := s.replica
	if s.handOver(successor) {
		failpoint.Count("slow_leader_yields")
		s.startYieldBackoff()
		r.logger.Warn("yielding leadership because this node is slow", "to", r.manager.getName(successor.GetNode()),
			"latency", s.getOwnMedianLatency(), "own_write_latency", max(s.ownWrites.summary.Median, s.ownWrites.currentWait),
			"successor_latency", s.getFollower(successor).health.Latency.UpperQuartile, "backoff", r.returnBackoff.duration)
	}
	if s.handOverTarget == successor {
		r.sendEnvelope(&envelope{To: successor, Raft: &raftMessage{Type: raftnode.TimeoutNow, Term: r.raft.GetTerm()}})
	}
}
