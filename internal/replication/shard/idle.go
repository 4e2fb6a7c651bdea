package shard

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// A shard with few writes and healthy members is idle: its leader ticks only every timeouts.idleTick, and says so in each
// message. A node whose replicas are all idle sleeps between those ticks. See journal/replication-cost.md.
const (
	// An idle shard has at most maxIdleEntries entries per timeouts.idleTick.
	maxIdleEntries = 3
	// minQuietTicks is the time with at most that many entries after which a shard becomes idle.
	minQuietTicks = 10
)

// idleState is a leader's. Times are ReplicaManager.clock values.
type idleState struct {
	isIdle bool
	// quietTicks counts the ticks since the log ended at quietIndex.
	quietTicks int
	quietIndex uint64
	lastTick   time.Duration
}

// isTickDue runs in every Advance, and decides whether the shard is idle.
func (s *supervisor) isTickDue(tick tickKind) bool {
	r, idle := s.replica, &s.idle
	lastIndex := r.raft.GetLast().Index
	if idle.isIdle || tick != tickNone {
		if lastIndex > idle.quietIndex+maxIdleEntries || s.needsTicks() {
			s.leaveIdleState()
		}
	}
	if tick == tickNone || (idle.isIdle && tick != tickIdle) {
		return false
	}
	if idle.isIdle {
		s.skipIdleTime()
	}
	if idle.quietTicks++; idle.quietTicks > minQuietTicks {
		idle.isIdle, idle.quietIndex = true, lastIndex
	}
	idle.lastTick = r.manager.clock
	return true
}

// needsTicks reports whether something is in progress or late.
func (s *supervisor) needsTicks() bool {
	r := s.replica
	return r.leadership == nil || r.manager.isShuttingDown || s.isBlockingProposals() || r.state.membership.IsJoint() ||
		len(r.state.membership.Learners) > 0 || s.commits.currentWait >= timeouts.tick ||
		(r.manager.clock >= s.idle.lastTick+timeouts.tick && !s.areFollowersCurrent())
}

// areFollowersCurrent reports whether each voter has the entries of the last tick, and has responded to its heartbeat. Unless
// the shard is idle, that response may be delayed by a tick.
func (s *supervisor) areFollowersCurrent() bool {
	respondedSince := s.idle.lastTick
	if !s.idle.isIdle {
		respondedSince -= timeouts.tick
	}
	return !slices.ContainsFunc(s.followerList, func(member *follower) bool {
		return s.replica.state.membership.HasVoter(member.id) && (member.lastResponse <= respondedSince || member.match < s.previous.last)
	})
}

func (s *supervisor) leaveIdleState() {
	if s.idle.isIdle {
		s.skipIdleTime()
	}
	s.idle = idleState{quietIndex: s.replica.raft.GetLast().Index, lastTick: s.idle.lastTick}
}

// skipIdleTime restarts the timeouts of the followers that owe no response.
func (s *supervisor) skipIdleTime() {
	for _, member := range s.followerList {
		if member.lastResponse > s.idle.lastTick && member.match >= s.previous.last {
			member.lastResponse, member.lastProgress = s.replica.manager.clock, s.replica.manager.clock
		}
	}
}

// wakeLeader makes an idle leader send its heartbeats at once.
func (r *replica) wakeLeader() {
	if s := r.supervisor; s != nil && s.idle.isIdle {
		s.leaveIdleState()
		r.manager.setNextTick(r.manager.clock)
	}
}

// isIdle reports whether the replica needs no tick before the next idle one.
func (r *replica) isIdle() bool {
	if s := r.supervisor; s != nil {
		return s.idle.isIdle && r.state.applied.Index == r.raft.GetLast().Index && s.areFollowersCurrent()
	}
	return r.recovery.Phase == recovery.PhaseRemoved || (r.election.isLeaderIdle && r.isLogDurable())
}

// ReportOverdue says that a node has waited a quarter of a second for the leader of shard. A follower of an idle leader
// then detects its failure as quickly as that of a busy one. A false report costs a second of heartbeats.
func (m *ReplicaManager) ReportOverdue(now time.Duration, shard topology.ShardID) {
	if r := m.findReplica(shard); r != nil && r.election.hasTimer() && r.election.isLeaderIdle {
		m.advanceClock(now)
		r.election.suspectIdleLeader()
	}
}
