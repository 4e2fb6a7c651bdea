package engine

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/offsite"
	"github.com/escrowd/escrowd/internal/replication/shard"
)

// A node's part of spec/settlement.md.

const (
	// inheritedChunkBytes is the part of a record log that one step of a recovery copies.
	inheritedChunkBytes = 512 << 10
	// outdatedPeerTimeout exceeds the interval at which a running node contacts the witnesses of its shards.
	outdatedPeerTimeout = 3 * time.Second
)

// retirementTracker compares this node's recoveries with those of its peers.
type retirementTracker struct {
	// retirements are those of the configuration.
	retirements []protocol.Retirement
	// knownCount is the number of the last recovery whose retired replicas this node has stopped.
	knownCount uint32
	// outdatedPeers holds the time of the last packet of each node whose configuration has fewer recoveries.
	outdatedPeers map[topology.NodeID]time.Duration
}

// adoptRecoveries follows a change of the layout. Each shard fences at the start of its next term.
func (engine *Engine) adoptRecoveries(previous *topology.Cluster) {
	cluster, tracker := engine.config.Cluster, &engine.retirements
	if cluster.CountRecoveries() == previous.CountRecoveries() {
		return
	}
	tracker.retirements, tracker.knownCount = protocol.ListRetirements(cluster), max(tracker.knownCount, cluster.CountRecoveries())
	for _, retirement := range tracker.retirements {
		if retirement.RecoveryNumber > previous.CountRecoveries() {
			delete(engine.shardClocks, retirement.Shard)
			if route, term := engine.directory.getRoute(retirement.Shard), protocol.MakeTerm(retirement.RecoveryNumber, 0); route.term < term {
				route.term, route.isHalted = 0, false
			}
		}
	}
	for _, leader := range engine.leaders {
		leader.leadership.BeginNextTerm()
	}
}

// admitRecoveries reports whether this node has stopped every replica that the packet's sender knows to be retired.
func (engine *Engine) admitRecoveries(from topology.NodeID, packet *protocol.Packet) bool {
	switch tracker := &engine.retirements; {
	case packet.RecoveryCount < engine.config.Cluster.CountRecoveries():
		if heardAt, found := tracker.outdatedPeers[from]; !found || engine.now.Monotonic-heardAt > probeInterval {
			tracker.outdatedPeers[from] = engine.now.Monotonic
			engine.packets.getPacket(from)
		}
	case packet.RecoveryCount <= tracker.knownCount:
		if len(tracker.outdatedPeers) > 0 && !engine.isPeerOutdated(from) {
			delete(tracker.outdatedPeers, from)
		}
	case len(packet.Retirements) == 0:
		engine.packets.getPacket(from) // The response has them.
		return false
	default:
		tracker.knownCount = packet.RecoveryCount
		engine.config.Logger.Warn("the configuration lacks a recovery; copy the current one to this host", "recovery", packet.RecoveryCount)
		engine.replicas.StopRetiredReplicas(packet.Retirements)
	}
	return true
}

// isPeerOutdated ignores the peer's current packets, which can be those of a machine that has replaced the outdated one.
func (engine *Engine) isPeerOutdated(peer topology.NodeID) bool {
	heardAt, found := engine.retirements.outdatedPeers[peer]
	return found && engine.now.Monotonic-heardAt < outdatedPeerTimeout
}

func (engine *Engine) describeRecoveries(to topology.NodeID, packet *protocol.Packet) {
	if packet.RecoveryCount = engine.config.Cluster.CountRecoveries(); packet.RecoveryCount > 0 && engine.isPeerOutdated(to) {
		packet.Retirements = engine.retirements.retirements
	}
}

func (engine *Engine) executeWithoutShard(origin callOrigin, request *protocol.Request) {
	if request.Operation == protocol.OperationRecoverNode && request.Query != nil && request.Query.Recovery != nil {
		engine.executeNodeStep(origin, request.Query.Recovery)
	} else {
		engine.router.deliverResponse(origin, &protocol.Response{Code: engine.getUnknownShardCode(request.ID)})
	}
}

// executeNodeStep executes OperationRecoverNode.
func (engine *Engine) executeNodeStep(origin callOrigin, request *protocol.RecoveryRequest) {
	report := &protocol.RecoveryReport{RecoveriesHash: engine.config.Cluster.HashRecoveries()}
	router := engine.router
	router.nodeSteps[origin] = true
	respond := func() {
		if router.nodeSteps[origin] {
			delete(router.nodeSteps, origin)
			router.deliverResponse(origin, &protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Recovery: report}})
		}
	}
	switch request.Step {
	case protocol.RecoveryStepListLogs:
		var isComplete bool
		if report.Logs, isComplete = engine.listStoredLogs(); !isComplete {
			report.Problem = "it is still retiring a replica, or verifying an off-site copy"
		}
		report.HolderRecords = engine.copies.ListHolderRecords()
		report.Data = engine.describeNodeData()
		report.MaxClusterVersion = engine.versionGate.supported.Max
		report.CopyAges = append(engine.copies.ListCopyAges(engine.now.Monotonic), engine.replicas.ListRetiredLogAges(engine.now.Monotonic)...)
		report.OutdatedPeers = slices.DeleteFunc(slices.Sorted(maps.Keys(engine.retirements.outdatedPeers)), func(peer topology.NodeID) bool { return !engine.isPeerOutdated(peer) })
	case protocol.RecoveryStepReadLog, protocol.RecoveryStepCompareLog:
		engine.readStoredLog(request.Log, func(chunk []byte, err error) {
			if request.Step == protocol.RecoveryStepCompareLog {
				chunk, report.IsMismatch = nil, offsite.IsMismatch(err)
			}
			if report.Chunk = chunk; err != nil && !report.IsMismatch {
				report.Problem, report.IsFinal = err.Error(), !errors.Is(err, shard.ErrLogIsOpening) && !errors.Is(err, offsite.ErrCopyIsOpening)
			}
			respond()
		})
		return
	case protocol.RecoveryStepRaiseVersion:
		if !engine.versionGate.admitVersion(request.ClusterVersion) {
			report.Problem, report.IsFinal = fmt.Sprintf("it cannot save cluster_version=%d", request.ClusterVersion), true
		}
	case protocol.RecoveryStepCreateShards:
		engine.replicas.CreateRecoveredShards()
	default:
		report.Problem, report.IsFinal = fmt.Sprintf("step=%d is unknown", request.Step), true
	}
	respond()
}

func (engine *Engine) describeNodeData() *protocol.NodeData {
	data := &protocol.NodeData{KnownShards: slices.DeleteFunc(engine.config.Cluster.ListShards(), func(id topology.ShardID) bool { return !engine.replicas.MayHaveBeenCreated(id) })}
	engine.replicas.RangeAppliedIndexes(func(id topology.ShardID, index uint64) {
		if index > 0 {
			data.ReplicaShards = append(data.ReplicaShards, id)
		}
	})
	return data
}

// listStoredLogs returns the record logs on this node from which a new incarnation can start.
func (engine *Engine) listStoredLogs() (logs []protocol.StoredLog, isComplete bool) {
	logs, isComplete = engine.replicas.ListRetiredLogs()
	copies, hasAllCopies := engine.copies.ListCopies()
	for _, stored := range copies {
		logs = append(logs, stored.DescribeLog())
	}
	return logs, isComplete && hasAllCopies
}

// readStoredLog reads the chunk that continues prefix.
func (engine *Engine) readStoredLog(prefix protocol.StoredLog, done func(chunk []byte, err error)) {
	if prefix.IsCopy {
		engine.copies.ReadChunk(protocol.CopyID{Shard: prefix.Shard, RecoveryNumber: prefix.RecoveryNumber}, prefix.GetEnd(), inheritedChunkBytes, done)
	} else {
		engine.replicas.ReadRetiredLog(prefix, inheritedChunkBytes, done)
	}
}
