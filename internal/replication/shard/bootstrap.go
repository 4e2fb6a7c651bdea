package shard

import (
	"fmt"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// Empty directories cannot show whether they are new or unmounted, so only an operator's command creates a shard. The
// node that receives the command asks the others, and each acts on that one message: no permission outlasts it.

const bootstrapRecordProblem = "is a bootstrap record, which shows that the shard exists; mount the data directories, or give a new cluster its own cluster_id and configuration directory"

// isRefusal reports whether a node's bootstrap record prevents the creation. The other voters' problems are only its effect.
func (state creationState) isRefusal() bool {
	return strings.HasSuffix(state.Problem, bootstrapRecordProblem)
}

// Bootstrap asks the nodes to create each shard of which nobody has a record. It returns the shards that are not yet
// known to have been created, each with the reason. Call it repeatedly until there are none. With isAddedOnly, no
// initial shard is created.
func (m *ReplicaManager) Bootstrap(isAddedOnly bool) (problems map[topology.ShardID]string) {
	cluster := m.config.Cluster
	m.recordCreationStates(m.createShards(isAddedOnly))
	problems = map[topology.ShardID]string{}
	isSitePending := make([]bool, len(cluster.Sites))
	for _, shard := range cluster.ListShards() {
		state, found := m.creationStates[shard]
		if !found {
			state.Problem = fmt.Sprintf("none of nodes=%v has responded", m.listNames(cluster.GetFoundingReplicas(shard)))
		}
		if !state.IsCreated {
			problems[shard], isSitePending[shard.GetSiteIndex()] = state.Problem, true
		}
		if !state.IsCreated && state.isRefusal() { // The next response repeats it, unless the record has been deleted.
			delete(m.creationStates, shard)
		}
	}
	for _, node := range cluster.ListNodes() { // An existing shard may have moved to any node of its site.
		if isSitePending[node.GetSiteIndex()] && node != m.config.Node && !cluster.GetNode(node).IsRemoved() {
			m.sendEnvelope(node, &envelope{Bootstrap: &bootstrapMessage{IsAddedOnly: isAddedOnly}})
		}
	}
	return problems
}

func (m *ReplicaManager) receiveBootstrapMessage(from topology.NodeID, message *bootstrapMessage) {
	if message.IsResponse {
		m.recordCreationStates(message.States)
	} else {
		m.sendEnvelope(from, &envelope{Bootstrap: &bootstrapMessage{IsResponse: true, States: m.createShards(message.IsAddedOnly)}})
	}
}

func (m *ReplicaManager) recordCreationStates(states []creationState) {
	for _, state := range states {
		previous := m.creationStates[state.Shard]
		if m.config.Cluster.HasShard(state.Shard) && !previous.IsCreated && (state.IsCreated || !previous.isRefusal()) {
			m.creationStates[state.Shard] = state
		}
	}
}

func (m *ReplicaManager) createShards(isAddedOnly bool) (states []creationState) {
	for _, r := range m.replicas {
		recordPath := r.findCreationRecord()
		if recordPath == "" && (!isAddedOnly || m.config.Cluster.GetShardMapVersion(r.shard) > 0) {
			r.createShard()
		}
		if r.isOutsideGroup() {
			continue
		}
		state := creationState{Shard: r.shard, IsCreated: r.hasServed, Problem: "waiting for other shards to register it"}
		problem := r.describeProblem()
		if recordPath != "" {
			problem = fmt.Sprintf("file=%q %s", recordPath, bootstrapRecordProblem)
		}
		if problem != "" {
			state.Problem = m.getName(m.config.Node) + ": " + problem
		}
		states = append(states, state)
	}
	return states
}

// findCreationRecord blocks only while the replica knows of no commit, which prevents a creation by itself.
func (r *replica) findCreationRecord() (path string) {
	if records := r.manager.config.CreationRecords; records != nil && !r.recovery.KnowsOfCommit() {
		return records.FindRecord(r.shard)
	}
	return ""
}

// hasRecordOfIncarnation is false after a recovery, because a record can be of a retired incarnation.
func (r *replica) hasRecordOfIncarnation() bool {
	return r.manager.config.Cluster.GetRecoveryNumber(r.shard) == 0 && r.findCreationRecord() != ""
}

// saveCreationRecord precedes the shard's first response. An earlier record could block an interrupted bootstrap. Only founding
// voters take part in a creation, also those that the shard has left.
func (r *replica) saveCreationRecord() {
	if r.hasSavedCreationRecord || !r.hasServed && r.recovery.Phase != recovery.PhaseRemoved {
		return
	}
	r.hasSavedCreationRecord = true
	if m := r.manager; m.config.CreationRecords != nil && m.isInitial(r.shard) {
		m.config.CreationRecords.SaveRecord(r.shard)
	}
}

func (r *replica) createShard() {
	if r.recovery.Phase == recovery.PhasePolling && r.recovery.CanCreateShard() {
		r.logger.Info("creating the shard")
		r.adoptResponses(r.recovery.FindLongestLog(r.recovery.HasResponded))
	} else if r.recovery.IsAwaitingInitialVoters() {
		r.sendVoterPolls() // They may have created the shard since.
	}
}

func (r *replica) recordJoinedVoter(id group.MemberID, response *recovery.PollResponse) {
	if !r.recovery.IsAwaitingInitialVoters() || response.HasEmptyDisk() {
		return
	}
	if r.recovery.JoinedVoters = group.UniteMembers(r.recovery.JoinedVoters, []group.MemberID{id}); r.canCampaign() && r.getRank() == 0 {
		r.election.deadline = r.manager.clock
	}
}

// HasServed reports whether this node's replica of shard has applied the shard's registration.
func (m *ReplicaManager) HasServed(shard topology.ShardID) bool {
	r := m.findReplica(shard)
	return r != nil && r.hasServed
}

// MayHaveBeenCreated reports whether this node has evidence that would prevent a creation of shard.
func (m *ReplicaManager) MayHaveBeenCreated(shard topology.ShardID) bool {
	if r := m.findReplica(shard); r != nil && (r.recovery.MayHaveBeenCreated() || r.hasRecordOfIncarnation()) {
		return true
	}
	return m.witness.getEvidence(shard).Merge(m.loadWatermarkEvidence(shard)).Committed.Index > 0
}
