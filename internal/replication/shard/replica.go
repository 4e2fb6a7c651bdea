package shard

import (
	"log/slog"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

const (
	// quorumCheckTicks is the period in which a leader must hear from a quorum, or step down.
	quorumCheckTicks = 5
	// retainedLogFactor times Tuning.LogCacheBytes is the least that a leader retains for a follower that is
	// catching up.
	retainedLogFactor = 32
	// maxReusedBufferBytes is the largest scratch buffer that is kept for reuse.
	maxReusedBufferBytes = 1 << 20
)

// replica is one member of a shard's Raft group.
type replica struct {
	manager *ReplicaManager
	logger  *slog.Logger
	shard   topology.ShardID
	id      group.MemberID
	// recoveryNumber names the incarnation: see retirement.go.
	recoveryNumber uint32

	state state
	// yieldedPosition is state.applied at the last RangeChangedRowTables.
	yieldedPosition group.Position
	// incarnation is rowIncarnation, or else that of the evidence. Each is 0 while it is unknown.
	incarnation, rowIncarnation uint64
	hasServed                   bool // According to the rows.
	hasSavedCreationRecord      bool

	watermark watermark // The last one stored in this run, or zero.
	// hasUnsavedMembers is set while the WAL lacks a change to runs, newest or recovery.WitnessedNodeCount.
	hasUnsavedMembers bool

	epoch, sequence uint64 // Of the last logRecord.
	writtenOffset   int    // The sharedLog offset after that record.
	deferred        []deferredOutput
	checkpointer    checkpointer

	// raft runs only in recovery.PhaseCatchingUp and recovery.PhaseActive.
	raft *raftnode.Node
	// probedFollower may receive an append without entries in the current stepRaft.
	probedFollower group.MemberID
	// reportedLatency is this member's latency according to the last heartbeat.
	reportedLatency latencySummary
	// heartbeatIndex is the Index of that heartbeat, which its response repeats.
	heartbeatIndex uint64
	joined         joinedHistory
	logAge         logAge
	// spaceWaitUntil is the ReplicaManager.clock value until which the status reports entries that were refused for lack of space.
	spaceWaitUntil time.Duration

	election      election
	returnBackoff returnBackoff
	recovery      recovery.State
	supervisor    *supervisor // Not nil while role is raftnode.Leader.
	leadership    *Leadership
	download      *download
	partial       partialEntry
}

// newReplica returns a replica with the identity of source and no state.
func newReplica(m *ReplicaManager, source *checkpoint) *replica {
	r := &replica{
		manager:        m,
		logger:         m.config.Logger.With("shard", m.config.Cluster.FormatShard(source.Shard)),
		shard:          source.Shard,
		id:             source.Member,
		recoveryNumber: source.RecoveryNumber,
		incarnation:    source.Newest.Incarnation,
		epoch:          source.Log.Epoch,
	}
	r.recovery = recovery.NewState(recovery.Config{ID: r.id, Shard: r.shard, RecoveryNumber: r.recoveryNumber, Replica: recoveryView{r}}, source.Newest)
	r.raft = raftnode.New(raftnode.Config{
		ID: r.id, QuorumCheckTicks: quorumCheckTicks,
		GetApplied: func() (uint64, group.Membership) { return r.state.applied.Index, r.state.membership },
		SaveState:  r.writeLogRecord,
		Send:       r.sendUnlessRedundant,
		SendWhenDurable: func(to group.MemberID, message raftnode.Message) {
			r.deferOutput(deferredOutput{to: to, message: wrapRaftMessage(message)})
		},
		ReportRole: r.handleRoleChange,
	}, group.Position{})
	return r
}

func (r *replica) stepRaft(from group.MemberID, message *raftMessage) {
	r.raft.Step(from, message.unwrapMessage())
	r.probedFollower = 0
}

// sendUnlessRedundant drops an append that only announces the commit index, which would double the messages per batch.
// The next batch or heartbeat announces it.
func (r *replica) sendUnlessRedundant(to group.MemberID, message raftnode.Message) {
	if message.Type != raftnode.Append || len(message.Entries) > 0 || to == r.probedFollower {
		r.sendRaftMessage(to, wrapRaftMessage(message))
	}
}

func (r *replica) sendRaftMessage(to group.MemberID, message *raftMessage) {
	switch message.Type {
	case raftnode.Append:
		r.limitAppend(message)
		if r.supervisor != nil {
			r.supervisor.sendAppend(r.supervisor.getFollower(to), message)
			return
		}
	case raftnode.Heartbeat:
		r.supervisor.sendDeferredAppend(r.supervisor.getFollower(to))
		message.LogTerm, message.Index = r.raft.GetTermAt(message.Commit), uint64(r.manager.now)
		message.Health = &nodeHealth{Latency: r.supervisor.getFollower(to).writes.getCurrentSummary()}
	case raftnode.HeartbeatResponse:
		message.Reject, message.Health, message.Index = r.isDecliningLeadership(), r.describeHealth(), r.heartbeatIndex
		message.History = r.describeHistory()
	case raftnode.AppendResponse:
		message.History = r.describeHistory()
		if level := r.manager.space.level; level != 0 { // A flood could use up the reserve before the next heartbeat.
			message.Health = &nodeHealth{SpaceLevel: uint8(level)}
		}
	}
	r.sendEnvelope(&envelope{To: to, Raft: message})
}

func (r *replica) sendEnvelope(message *envelope) {
	message.Shard, message.From, message.MembershipVersion = r.shard, r.id, r.state.membership.Version
	message.Incarnation, message.RunID, message.IsProven, message.Runs = r.rowIncarnation, r.recovery.RunID, r.recovery.IsProven, r.recovery.Runs
	if !r.recovery.IsUnwitnessed {
		message.WitnessedNodeCount = max(r.recovery.WitnessedNodeCount, 1) // Earlier formats saved no count.
	}
	r.manager.sendEnvelope(message.To.GetNode(), message)
}

func (r *replica) handleRoleChange(previousRole raftnode.Role, previousLeader group.MemberID) {
	role, leader, wasLeader := r.raft.GetRole(), r.raft.GetLeader(), previousRole == raftnode.Leader
	if leader != previousLeader {
		r.election.leaderChangedAt = r.manager.clock
	}
	if leader != 0 {
		r.election.lastLeader, r.election.campaignCount = leader, 0
	}
	switch {
	case role == raftnode.Candidate:
		r.manager.counters.Elections++
		r.election.campaignCount++
	case role == raftnode.Leader && !wasLeader:
		r.supervisor = newSupervisor(r)
	case role != raftnode.Leader && wasLeader:
		if r.supervisor.handOverTarget == 0 {
			r.returnBackoff.recordLoss(r.manager.clock, minDeposedBackoff)
		}
		r.supervisor = nil
		r.endLeadership()
		r.resetElectionTimer()
	}
}

func (r *replica) runTimers(isTick bool) {
	if r.hasElectionTimer() && r.manager.clock >= r.election.deadline {
		r.handleElectionTimeout()
	}
	if isTick && r.raft.GetRole() == raftnode.Candidate && r.isBackingOff() && r.isLogDurable() {
		r.repeatVoteRequests()
	}
	if r.supervisor != nil {
		r.supervisor.sendDueAppends()
		r.supervisor.measureLatencies()
	}
	if isTick && r.supervisor != nil {
		r.raft.Tick()
	}
	if isTick && r.supervisor != nil {
		r.supervisor.handleTick()
	}
	if r.download != nil {
		r.advanceDownload()
	}
}

func (r *replica) applyCommittedEntries() {
	for r.raft.HasCommittedEntries() && r.manager.err == nil && !r.state.records.IsBacklogged() {
		if r.manager.setError(r.manager.wrapShardError(r.shard, r.raft.ApplyCommittedEntries(r.applyEntry))) {
			return
		}
		if r.recovery.Newest.HasRemoved(r.id) {
			r.replaceWithEmpty(r.id)
			return
		}
		r.compactLog()
	}
}

func (r *replica) applyEntry(logEntry raftnode.Entry) error {
	r.state.applied = logEntry.Position
	if logEntry.IsMembershipChange {
		r.applyMembershipChange(logEntry)
		return nil
	}
	if err := r.state.applyBatch(logEntry.Data); err != nil {
		return err
	}
	if !r.hasServed {
		r.readIncarnation()
	}
	if r.leadership != nil {
		r.recordLeaderCommit(r.raft.GetCommit())
		r.leadership.commitBatch()
	} else if r.raft.GetRole() == raftnode.Leader && logEntry.Position.Term == r.raft.GetTerm() {
		// This is the empty entry that opens the term. Only now can all the evidence be compared with the records.
		if r.recheckEvidence(); r.recovery.ReachesEvidence(r.state.applied) {
			r.beginLeadership()
		}
	}
	return nil
}

func (r *replica) applyMembershipChange(logEntry raftnode.Entry) {
	next, hasChanged := logEntry.ApplyTo(r.state.membership)
	if !hasChanged {
		return
	}
	r.state.membership = next
	r.learnMembership(next)
	if !r.raft.IsRunning() {
		return // The WAL is being replayed.
	}
	r.logger.Info("membership changed", "version", next.Version, "voters", r.manager.listNames(group.ListNodes(next.Voters)),
		"outgoing_voters", r.manager.listNames(group.ListNodes(next.Outgoing)), "learners", r.manager.listNames(group.ListNodes(next.Learners)),
		"retired_witnesses", r.manager.listNames(next.RetiredWitnesses))
	r.manager.counters.MembershipChanges++
	r.writeLogRecord(nil) // Saves the commit index, so that a restart does not wait for a former voter.
	if !next.HasVoter(r.id) && !failpoint.IsEnabled("demotion_not_announced") {
		// A leader steps down now. Without this heartbeat, the remaining voters would each need an election timeout to learn of the commit.
		r.raft.Tick()
	}
	r.raft.AdoptChange(logEntry)
}

// compactLog drops the applied entries that exceed the cache, except those that a leader retains for
// followers that are catching up.
func (r *replica) compactLog() {
	cacheSize := r.manager.config.Tuning.LogCacheBytes
	neededIndex := r.state.applied.Index
	r.raft.Compact(neededIndex, r.getMaxRetainedLogSize())
	if r.supervisor != nil {
		neededIndex = min(neededIndex, r.supervisor.getRetainedIndex())
	}
	r.raft.Compact(neededIndex, cacheSize)
}
