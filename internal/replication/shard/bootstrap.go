package shard

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Empty directories cannot show whether they are new or unmounted, so only an operator's command creates a shard. The
// node that receives the command asks the others, and each acts on that one message: no permission outlasts it.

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
		if m.config.Cluster.HasShard(state.Shard) && !m.creationStates[state.Shard].IsCreated {
			m.creationStates[state.Shard] = state
		}
	}
}

func (m *ReplicaManager) createShards(isAddedOnly bool) (states []creationState) {
	for _, r := range m.replicas {
		if !isAddedOnly || m.config.Cluster.GetShardMapVersion(r.shard) > 0 {
			r.createShard()
		}
		if r.isOutsideGroup() {
			continue
		}
		state := creationState{Shard: r.shard, IsCreated: r.hasServed, Problem: "waiting for other shards to register it"}
		if problem := r.describeProblem(); problem != "" {
			state.Problem = m.getName(m.config.Node) + ": " + problem
		}
		states = append(states, state)
	}
	return states
}

// canCreateShard reports whether every voter and witness has responded, and none knows of a commit. A damaged disk
// may have known of one. A recovery follows the loss of disks and witnesses, so it relies on the registrars for those.
func (r *replica) canCreateShard() bool {
	return !r.knowsOfCommit() && (!r.getMark().isKnownLoss() || r.recoveryNumber > 0) &&
		r.newest.hasMember(r.id) && len(r.listNodesMissingForCreation()) == 0 && r.awaitEvidence()
}

func (r *replica) knowsOfCommit() bool { return r.getEvidence().Committed.Index > 0 }

func (r *replica) listNodesMissingForCreation() []topology.NodeID {
	if r.recoveryNumber > 0 {
		return listNodes(r.listSilentVoters())
	}
	nodes := append(listNodes(r.listSilentVoters()), slices.DeleteFunc(r.witnesses.listAll(), r.hasWitnessResponded)...)
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (r *replica) describeMissingShard() string {
	description := "no responding node has any data of this shard; run `escrowd cluster bootstrap` if the cluster is new, and otherwise check --data-dir"
	if r.recoveryNumber > 0 {
		description = "no responding node has any data of this incarnation; check --data-dir, or repeat `escrowd cluster recover`"
	}
	if missing := r.listNodesMissingForCreation(); len(missing) > 0 {
		description += fmt.Sprintf("; start nodes=%v", r.manager.listNames(missing))
	}
	return description
}

func (r *replica) createShard() {
	if r.phase == phasePolling && r.canCreateShard() {
		r.logger.Info("creating the shard")
		r.adoptAnswers(r.findLongestLog(r.hasAnswered))
	} else if r.role == raft.StatePreCandidate && r.hardState.Term == 0 {
		r.election.deadline = r.manager.clock // The other voters dropped its requests until they had created the shard.
	}
}
