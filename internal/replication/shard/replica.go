package shard

import (
	"io"
	"log"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// maxAppendBytes bounds one append message, unless a single batch is larger.
	maxAppendBytes = 1 << 20
	// maxInflightAppends and maxInflightBytes bound what a follower has not acknowledged.
	maxInflightAppends = 256
	maxInflightBytes   = 4 << 20
	// quorumCheckTicks is the period in which a leader must hear from a quorum, or step down.
	quorumCheckTicks = 5
	// retainedLogFactor times Tuning.LogCacheBytes is the least that a leader retains for a follower that is
	// catching up.
	retainedLogFactor = 32
	// maxReusedBufferBytes is the largest scratch buffer that is kept for reuse.
	maxReusedBufferBytes = 1 << 20
)

type phase int

const (
	// phasePolling: the replica has started and does not take part in Raft yet. See recovery.go.
	phasePolling phase = iota
	// phaseCatchingUp: the replica follows, but its log may lack entries that it once acknowledged.
	phaseCatchingUp
	phaseActive
	// phaseDiverged: the replica contradicts its leader. It is inert, and keeps its files for the operator.
	phaseDiverged
	// phaseRetiring: the replica is inert while its files are replaced. See checkpoint.go.
	phaseRetiring
	// phaseRemoved: the replica is a tombstone, which only answers polls.
	phaseRemoved
)

// replica is one member of a shard's Raft group.
type replica struct {
	manager *ReplicaManager
	logger  *slog.Logger
	shard   topology.ShardID
	id      memberID
	phase   phase
	// recoveryNumber names the incarnation: see retirement.go.
	recoveryNumber uint32

	state     state
	log       entryLog
	hardState hardState
	// newest is the newest committed membership heard of. It may be ahead of state.membership.
	newest membership
	// committed is the latest point that others, or the watermark, know to be committed.
	committed commitPoint
	// incarnation is rowIncarnation, or else that of the evidence. Each is 0 while it is unknown.
	incarnation, rowIncarnation uint64
	hasServed                   bool // According to the rows.

	// isProven means that the disk is known to hold all that the member has promised. See recovery.go.
	isProven  bool
	watermark watermark // The last one stored in this run, or zero.
	runs      runTable
	// hasUnsavedMembers is set while the WAL lacks a change to runs, newest or recovery.witnessedNodeCount.
	hasUnsavedMembers bool
	witnesses         witnessSet

	epoch, sequence uint64 // Of the last logRecord.
	writtenOffset   int    // The sharedLog offset after that record.
	deferred        []deferredOutput
	checkpointer    checkpointer

	// raft is nil except in phaseCatchingUp and phaseActive. Its Ready is drained after every call, so
	// log, hardState, role and leader always match it.
	raft       *raft.RawNode
	role       raft.StateType
	leader     memberID
	applyQueue []*raftpb.Message
	// probedFollower may receive an append without entries from the current Ready.
	probedFollower memberID
	// reportedLatency is this member's latency according to the last heartbeat.
	reportedLatency latencySummary

	election      election
	returnBackoff returnBackoff
	recovery      recovery
	supervisor    *supervisor // Not nil while role is raft.StateLeader.
	leadership    *Leadership
	download      *download
	partial       partialEntry
}

// newReplica returns a replica with the identity of source and no state.
func newReplica(m *ReplicaManager, source *checkpoint) *replica {
	return &replica{
		manager:        m,
		logger:         m.config.Logger.With("shard", m.config.Cluster.FormatShard(source.Shard)),
		shard:          source.Shard,
		id:             source.Member,
		recoveryNumber: source.RecoveryNumber,
		newest:         source.Newest,
		incarnation:    source.Newest.Incarnation,
		epoch:          source.Log.Epoch,
		witnesses:      selectWitnesses(m.config.Cluster, source.Shard, m.config.Node),
		recovery:       recovery{witnessRecords: map[topology.NodeID]evidence{}, isUnwitnessed: true},
	}
}

// restartRaft creates the Raft node from hardState, log and state. It is how this package changes
// them in ways that the library has no call for.
func (r *replica) restartRaft() {
	r.stopRaft()
	r.log.initialHardState, r.log.initialMembership = r.hardState, r.state.membership
	node, err := raft.NewRawNode(&raft.Config{
		ID:                 uint64(r.id),
		Storage:            &r.log,
		Applied:            r.state.applied.Index,
		AsyncStorageWrites: true,
		// Only leaders are ticked, so the library's random election timeout has no effect.
		HeartbeatTick:             1,
		ElectionTick:              quorumCheckTicks,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if !r.manager.setError(r.manager.wrapShardError(r.shard, err)) {
		r.raft = node
		r.drainReady()
	}
}

func (r *replica) stopRaft() {
	r.setRole(raft.StateFollower, 0)
	r.raft, r.applyQueue = nil, nil
}

func (r *replica) stepRaft(message *raftpb.Message) {
	if r.raft != nil {
		_ = r.raft.Step(message) // The only possible error is a response from a former member.
		r.drainReady()
	}
}

func (r *replica) drainReady() {
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		for _, message := range ready.Messages {
			if message.GetType() == raftpb.MsgStorageAppend {
				r.saveRaftState(message) // First, because a vote request is deferred behind it.
			}
		}
		if ready.SoftState != nil {
			r.setRole(ready.RaftState, memberID(ready.Lead))
		}
		for _, message := range ready.Messages {
			r.dispatchRaftOutput(message)
		}
	}
	r.probedFollower = 0
}

func (r *replica) saveRaftState(request *raftpb.Message) {
	previous := r.hardState
	if request.Term != nil {
		r.hardState = hardState{Term: request.GetTerm(), Vote: request.GetVote(), Commit: request.GetCommit()}
	}
	r.log.appendEntries(request.Entries)
	// A higher commit index alone is not worth an fsync. The next record carries it.
	if len(request.Entries) > 0 || r.hardState.Term != previous.Term || r.hardState.Vote != previous.Vote {
		r.writeLogRecord(request.Entries)
	}
	for _, response := range request.Responses {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			_ = r.raft.Step(response) // Says that the entries are in r.log, and cannot fail.
		} else {
			r.deferOutput(deferredOutput{message: response})
		}
	}
}

func (r *replica) dispatchRaftOutput(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
	case raftpb.MsgStorageApply:
		r.applyQueue = append(r.applyQueue, message)
	case raftpb.MsgVote:
		// A voter that loses its disk relearns the term from the candidate, so the candidate must
		// have saved it before any vote is cast.
		r.deferOutput(deferredOutput{message: message})
		if failpoint.IsEnabled("vote_request_before_fsync") {
			r.sendRaftMessage(message)
		}
	case raftpb.MsgApp:
		// An append that only announces the commit index would double the messages per batch. The
		// next batch or heartbeat announces it.
		if len(message.Entries) > 0 || memberID(message.GetTo()) == r.probedFollower {
			r.sendRaftMessage(message)
		}
	case raftpb.MsgSnap:
		// Reporting a failure makes the library repeat the offer after each heartbeat, until the
		// follower acknowledges an index in the log.
		r.sendRaftMessage(message)
		r.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
	default:
		r.sendRaftMessage(message)
	}
}

func (r *replica) sendRaftMessage(message *raftpb.Message) {
	encoded := encodeRaftMessage(message)
	switch encoded.Type {
	case raftpb.MsgApp:
		r.limitAppend(encoded)
	case raftpb.MsgHeartbeat:
		encoded.LogTerm = r.log.getTerm(encoded.Commit)
		encoded.Health = &nodeHealth{Latency: r.supervisor.getFollower(memberID(message.GetTo())).writes.getCurrentSummary()}
	case raftpb.MsgHeartbeatResp:
		encoded.Reject, encoded.Health = r.isDecliningLeadership(), r.describeHealth()
	case raftpb.MsgSnap:
		metadata := message.GetSnapshot().GetMetadata()
		encoded.Index, encoded.LogTerm = metadata.GetIndex(), metadata.GetTerm()
	}
	r.sendEnvelope(&envelope{To: memberID(message.GetTo()), Raft: encoded})
}

func (r *replica) sendEnvelope(message *envelope) {
	message.Shard, message.From, message.MembershipVersion = r.shard, r.id, r.state.membership.Version
	message.Incarnation, message.RunID, message.IsProven, message.Runs = r.rowIncarnation, r.recovery.runID, r.isProven, r.runs
	if !r.recovery.isUnwitnessed {
		message.WitnessedNodeCount = max(r.recovery.witnessedNodeCount, 1) // Earlier formats saved no count.
	}
	r.manager.sendEnvelope(message.To.getNode(), message)
}

func (r *replica) setRole(role raft.StateType, leader memberID) {
	wasLeader := r.role == raft.StateLeader
	if leader != r.leader {
		r.election.leaderChangedAt = r.manager.clock
	}
	r.role, r.leader = role, leader
	if leader != 0 {
		r.election.lastLeader, r.election.campaignCount = leader, 0
	}
	switch {
	case role == raft.StateCandidate:
		r.manager.counters.Elections++
		r.election.campaignCount++
	case role == raft.StateLeader && !wasLeader:
		r.supervisor = newSupervisor(r)
	case role != raft.StateLeader && wasLeader:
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
	if isTick && r.role == raft.StateCandidate && r.isBackingOff() && r.isLogDurable() {
		r.repeatVoteRequests()
	}
	if r.supervisor != nil {
		r.supervisor.measureLatencies()
	}
	if isTick && r.supervisor != nil {
		r.raft.Tick()
		r.drainReady()
	}
	if isTick && r.supervisor != nil {
		r.supervisor.handleTick()
	}
	if r.download != nil {
		r.advanceDownload()
	}
}

func (r *replica) applyCommittedEntries() {
	for len(r.applyQueue) > 0 && r.manager.err == nil && !r.state.records.IsBacklogged() {
		request := r.applyQueue[0]
		r.applyQueue = removeFirst(r.applyQueue)
		for _, logEntry := range request.Entries {
			if r.manager.setError(r.manager.wrapShardError(r.shard, r.applyEntry(logEntry))) {
				return
			}
		}
		r.stepRaft(request.Responses[0])
		if r.newest.hasRemoved(r.id) {
			r.replaceWithEmpty(r.id)
			return
		}
		r.compactLog()
	}
}

func (r *replica) applyEntry(logEntry *raftpb.Entry) error {
	r.state.applied = getPosition(logEntry)
	if logEntry.GetType() == raftpb.EntryConfChangeV2 {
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
		r.leadership.commitBatch()
	} else if r.role == raft.StateLeader && logEntry.GetTerm() == r.hardState.Term {
		// This is the empty entry that opens the term. Only now can all the evidence be compared with the records.
		if r.recheckEvidence(); r.reachesEvidence(r.state.applied) {
			r.beginLeadership()
		}
	}
	return nil
}

func (r *replica) applyMembershipChange(logEntry *raftpb.Entry) {
	next, change := r.state.membership.applyEntry(logEntry)
	if change == nil {
		return
	}
	r.state.membership = next
	r.learnMembership(next)
	if r.raft == nil {
		return // The WAL is being replayed.
	}
	r.logger.Info("membership changed", "version", next.Version, "voters", r.manager.listNames(listNodes(next.Voters)),
		"outgoing_voters", r.manager.listNames(listNodes(next.Outgoing)), "learners", r.manager.listNames(listNodes(next.Learners)))
	r.manager.counters.MembershipChanges++
	r.writeLogRecord(nil) // Saves the commit index, so that a restart does not wait for a former voter.
	r.raft.ApplyConfChange(change)
	r.drainReady()
}

// compactLog drops the applied entries that exceed the cache, except those that a leader retains for
// followers that are catching up.
func (r *replica) compactLog() {
	cacheSize := r.manager.config.Tuning.LogCacheBytes
	neededIndex := r.state.applied.Index
	r.log.compact(neededIndex, r.getMaxRetainedLogSize())
	if r.supervisor != nil {
		neededIndex = min(neededIndex, r.supervisor.getRetainedIndex())
	}
	r.log.compact(neededIndex, cacheSize)
}
