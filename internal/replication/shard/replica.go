package shard

import (
	"log/slog"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// replica is one member of a shard's Raft group. It connects the parts below to each other, to the WAL and to the network.
type replica struct {
	manager *ReplicaManager
	logger  *slog.Logger
	shard   topology.ShardID
	id      group.MemberID

	raft     *raftnode.Node
	recovery *recovery.State
	state    state

	epoch, sequence uint64 // Of the last logRecord.
	writtenOffset   int    // The sharedLog offset after that record.
	deferred        []deferredOutput

	poller        poller
	watermark     watermarkWriter
	election      election
	checkpointer  checkpointer
	assembler     assembler
	returnBackoff returnBackoff
	// reportedLatency is this member's latency according to the last heartbeat.
	reportedLatency latencySummary
	// divergence is the reason for recovery.PhaseDiverged.
	divergence string

	supervisor *supervisor // Not nil while the role is raftnode.Leader.
	leadership *Leadership
	download   *download
}

// newReplica returns a replica with the identity of source and no state.
func newReplica(m *ReplicaManager, source *checkpoint) *replica {
	r := &replica{
		manager: m, logger: m.config.Logger.With("shard", m.config.Cluster.FormatShard(source.Shard)),
		shard: source.Shard, id: source.Member, epoch: source.Log.Epoch,
	}
	r.poller.replica, r.watermark.replica, r.election.replica, r.assembler.replica = r, r, r, r
	r.raft = raftnode.New(raftnode.Config{
		ID: r.id, QuorumCheckTicks: int(timeouts.quorumCheck / timeouts.tick),
		GetApplied: func() (uint64, group.Membership) { return r.state.applied.Index, r.state.membership },
		SaveState:  r.writeLogRecord, Send: r.sendRaftMessage, ReportRole: r.handleRoleChange,
		SendWhenDurable: func(to group.MemberID, message raftnode.Message) {
			r.deferOutput(deferredOutput{to: to, message: message})
		},
	}, source.Image.Applied)
	r.recovery = recovery.New(recovery.Config{
		Replica: recoveryView{r}, Shard: r.shard, ID: r.id, Random: m.config.Random,
		WitnessTimeout: timeouts.witness, MaxResponseAge: timeouts.pollResponse,
	}, m.config.Cluster, source.Newest)
	return r
}

func (r *replica) sendRaftMessage(to group.MemberID, message raftnode.Message) {
	switch message.Type {
	case raftnode.Append:
		r.supervisor.sendAppend(to, message)
	case raftnode.Heartbeat:
		r.supervisor.sendHeartbeat(to, message)
	case raftnode.HeartbeatResponse:
		message.Reject = r.isDecliningLeadership()
		// It can share the packet of an acknowledgement. An idle shard expects none once the log is durable.
		r.sendEnvelope(&envelope{To: to, Raft: &raftMessage{Message: message, Health: r.describeHealth()}, mayWait: !r.isIdle()})
	default:
		r.sendEnvelope(&envelope{To: to, Raft: &raftMessage{Message: message}})
	}
}

func (r *replica) sendEnvelope(message *envelope) {
	message.Shard, message.From, message.MembershipVersion = r.shard, r.id, r.state.membership.Version
	message.Incarnation, message.IsProven = r.recovery.GetRowIncarnation(), r.recovery.IsProven()
	message.RunID, message.Runs = r.recovery.GetRunID(), r.recovery.GetRuns()
	r.manager.sendEnvelope(message.To.GetNode(), message)
}

func (r *replica) handleRoleChange(previousRole raftnode.Role, previousLeader group.MemberID) {
	role, wasLeader := r.raft.GetRole(), previousRole == raftnode.Leader
	r.election.recordRoleChange(previousLeader)
	switch {
	case role == raftnode.Candidate:
		r.manager.counters.Elections++
	case role == raftnode.Leader && !wasLeader:
		r.supervisor = newSupervisor(r)
	case role != raftnode.Leader && wasLeader:
		if r.supervisor.transferTarget == 0 {
			r.returnBackoff.recordLoss(r.manager.clock, minDeposedBackoff)
		}
		r.supervisor = nil
		r.endLeadership()
		r.election.resetTimer()
	}
}

// stop makes the replica inert.
func (r *replica) stop(phase recovery.Phase) {
	r.raft.Stop()
	r.recovery.Phase, r.deferred, r.download = phase, nil, nil
}

func (r *replica) runTimers(tick tickKind) {
	r.election.runTimer(tick)
	if r.supervisor != nil {
		r.supervisor.runTimers(tick)
	}
	if r.download != nil {
		r.download.advance()
	}
}
