package shard

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/escrowd/escrowd/internal/failpoint"
)

// A node cannot tell its own slowness from that of its peers. So each leader tells its followers their latency, and a node
// takes the lowest that it is told, which omits the delays of any one observer. journal/slow-nodes.md derives the values.
const (
	// One latency is much higher than another if it is slowFactor times as high, and higher by slowMargin. The margin
	// exceeds the wait for a paced flush.
	slowFactor = 2
	slowMargin = 12 * time.Millisecond
	// maxSuccessorLatency excludes sites in which all nodes are so slow that a window holds few independent samples.
	maxSuccessorLatency = tickInterval
	// A node that has yielded is not chosen to lead for a backoff, which doubles each time. It starts again from
	// minReturnBackoff once the node has been eligible for maxReturnBackoff without yielding.
	minReturnBackoff = 5 * time.Second
	maxReturnBackoff = 320 * time.Second
)

// returnBackoff keeps leadership from a node that has yielded it. Times are Host.clock values.
type returnBackoff struct {
	duration, deadline time.Duration
}

// recordYield counts the yields of several shards at about the same time once.
func (b *returnBackoff) recordYield(clock time.Duration) {
	if clock < b.deadline {
		return
	}
	if clock > b.deadline+maxReturnBackoff {
		b.duration = 0
	}
	b.duration = min(max(2*b.duration, minReturnBackoff), maxReturnBackoff)
	b.deadline = clock + b.duration
}

func isMuchHigher(latency, reference time.Duration) bool {
	return latency > max(slowFactor*reference, reference+slowMargin)
}

// getOwnLatency returns the lowest latency that the leaders of other shards measure for this node, or the zero value.
func (h *Host) getOwnLatency() (lowest latencySummary) {
	for _, r := range h.replicas {
		reported := r.reportedLatency
		if reported.Median == 0 || r.supervisor != nil || h.clock >= r.election.leaseDeadline {
			continue
		}
		lowest = cmp.Or(lowest, reported)
		lowest = latencySummary{Median: min(lowest.Median, reported.Median), UpperQuartile: min(lowest.UpperQuartile, reported.UpperQuartile)}
	}
	return lowest
}

func (h *Host) describeHealth() *nodeHealth {
	return &nodeHealth{Latency: h.getOwnLatency(), IsBackingOff: h.clock < h.returnBackoff.deadline, LeadershipCount: len(h.leaderships)}
}

// measureLatencies must run after each append and each acknowledgement, before the clock advances.
func (s *supervisor) measureLatencies() {
	r := s.replica
	lastIndex, ownIndex := r.log.getLast().Index, s.durableIndex
	if r.state.records.IsBacklogged() {
		ownIndex = r.state.applied.Index
	}
	s.ownWrites.recordProgress(r.host.clock, ownIndex, lastIndex)
	for _, member := range s.followers { // The order is irrelevant.
		member.writes.recordProgress(r.host.clock, member.match, lastIndex)
	}
}

func (s *supervisor) getOwnMedianLatency() time.Duration {
	return max(s.ownWrites.getCurrentSummary().Median, s.replica.host.getOwnLatency().Median)
}

// isMuchFaster reports whether candidate's bad ticks are much better than this node's ordinary ones.
func (s *supervisor) isMuchFaster(candidate *follower) bool {
	if s.ownWrites.currentWait >= electionTimeout {
		// One write is as late as a failed leader. Reports would be out of date, and a backoff would cost more than it saves.
		return max(candidate.writes.currentWait, candidate.writes.summary.UpperQuartile) < maxSuccessorLatency
	}
	latency := cmp.Or(candidate.health.Latency, candidate.writes.summary)
	return latency.Median > 0 && latency.UpperQuartile < maxSuccessorLatency && !candidate.health.IsBackingOff &&
		isMuchHigher(s.getOwnMedianLatency(), latency.UpperQuartile)
}

// isFitToLead compares the opposite quantiles to isMuchFaster, which leaves a range in which leadership stays where it is.
func (s *supervisor) isFitToLead(candidate *follower) bool {
	return !candidate.health.IsBackingOff && !isMuchHigher(candidate.health.Latency.UpperQuartile, s.getOwnMedianLatency())
}

// selectFasterSuccessor returns the much faster successor that leads the fewest shards, or 0.
func (s *supervisor) selectFasterSuccessor() (selected memberID) {
	for _, id := range s.listSuccessors() {
		candidate := s.getFollower(id)
		if s.isMuchFaster(candidate) && (selected == 0 || candidate.health.LeadershipCount < s.getFollower(selected).health.LeadershipCount) {
			selected = id
		}
	}
	return selected
}

// yieldLeadership does not wait for the batches in flight, as the library's transfer would. Their calls are repeated.
func (s *supervisor) yieldLeadership(successor memberID) {
	r := s.replica
	if s.handOver(successor) {
		failpoint.Count("slow_leader_yields")
		r.host.returnBackoff.recordYield(r.host.clock)
		r.logger.Warn("yielding leadership because this node is slow", "to", r.host.getName(successor.getNode()),
			"latency", s.getOwnMedianLatency(), "own_write_latency", max(s.ownWrites.summary.Median, s.ownWrites.currentWait),
			"successor_latency", s.getFollower(successor).health.Latency.UpperQuartile, "backoff", r.host.returnBackoff.duration)
	}
	if s.handOverTarget == successor {
		r.sendEnvelope(&envelope{To: successor, Raft: &raftMessage{Type: raftpb.MsgTimeoutNow, Term: r.hardState.Term}})
	}
}
