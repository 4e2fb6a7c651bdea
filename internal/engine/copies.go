package engine

import (
	"errors"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/allocator"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/replication/offsite"
)

func (engine *Engine) openCopies() (err error) {
	config := &engine.config
	engine.copyConfig = offsite.Config{
		Storage: offsite.Storage{
			FS: config.FS, Executor: config.Executor, Retention: ledger.Retention{}, SegmentSize: config.Tuning.RecordSegmentBytes,
			GetReplicaReserve: engine.replicas.GetSpaceReserve,
		},
		Cluster: config.Cluster, Node: config.Node, Logger: config.Logger, ChunkBytes: config.Tuning.ChunkBytes,
		GetMeasuredSpace: engine.replicas.GetMeasuredSpace,
		Send: func(to topology.NodeID, message protocol.CopyMessage) {
			packet := engine.packets.getPacket(to)
			packet.CopyMessages = append(packet.CopyMessages, message)
		},
	}
	engine.copies, err = offsite.NewHolder(&engine.copyConfig)
	return err
}

// Close closes the node's files. No work of the Executor may be in progress.
func (engine *Engine) Close() error {
	return errors.Join(engine.replicas.Close(), engine.copies.Close())
}

// GetCopyHolder returns the node's copies of other sites' shards.
func (engine *Engine) GetCopyHolder() *offsite.Holder { return engine.copies }

func (engine *Engine) receiveCopyMessage(from topology.NodeID, message protocol.CopyMessage) {
	if message.Kind != protocol.CopyInventory && message.Kind != protocol.CopyAck {
		engine.copies.Receive(engine.now.Monotonic, from, message)
	} else if leader := engine.findLeader(message.ID.Shard); leader != nil && leader.copySender != nil {
		leader.copySender.Receive(engine.now.Monotonic, from, message)
	}
}

// advanceCopySender must follow the allocator's Advance, whose responses may wait for the copy.
func (engine *Engine) advanceCopySender(leader *leader) {
	if leader.copySender == nil {
		if !leader.IsServing() || leader.GetPhase().IsInheriting() || len(engine.config.Cluster.Sites) == 1 {
			return
		}
		recoveryNumber, _ := protocol.SplitTerm(leader.leadership.GetTerm())
		id := protocol.CopyID{Shard: leader.leadership.GetShard(), RecoveryNumber: recoveryNumber}
		leader.copySender = offsite.NewSender(&engine.copyConfig, id, leader.leadership.GetTerm(), leader.leadership)
	}
	leader.copySender.RequireLength(leader.remoteCalls.requiredLength)
	leader.copySender.Advance(engine.now.Monotonic)
}

func isBackupRead(request *protocol.Request) bool {
	return request.Operation == protocol.OperationRecoverShard && request.Query.Recovery != nil && request.Query.Recovery.Step == protocol.RecoveryStepReadUpdate
}

// readForBackup executes protocol.RecoveryStepReadUpdate. It responds after a commit, since a deposed leader's log lacks later ones.
func (engine *Engine) readForBackup(leader *leader, caller allocator.Caller, request *protocol.RecoveryRequest) {
	respond := engine.makeResponder(leader.leadership.GetShard(), caller)
	report := &protocol.RecoveryReport{}
	response := &protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Recovery: report, MapVersion: leader.GetMapVersion()}}
	if recoveryNumber, _ := protocol.SplitTerm(leader.leadership.GetTerm()); recoveryNumber != request.Log.RecoveryNumber || leader.GetPhase().IsInheriting() {
		report.Problem = "it is being recovered, or has another incarnation than the configuration says"
		respond(response)
		return
	}
	reader := offsite.Reader{Log: leader.leadership, Retention: engine.copyConfig.Retention, Executor: engine.config.Executor}
	reader.ReadUpdate(request.Log.GetEnd(), request.CompactedGeneration, inheritedChunkBytes, func(update *protocol.LogUpdate, err error) {
		if report.Update, report.IsMismatch = update, offsite.IsMismatch(err); err != nil && !report.IsMismatch {
			report.Problem = err.Error()
		} else if err == nil {
			update.ClusterVersion = engine.GetClusterVersion()
		}
		if engine.findLeader(leader.leadership.GetShard()) == leader {
			leader.RespondAfterCommit(caller, response)
		} else {
			respond(nil)
		}
	})
}
