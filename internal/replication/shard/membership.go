package shard

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// memberID is a Raft id: a generation in the high 32 bits, and the node id plus one in the low 32. The
// generation is the Version of the membership that introduced the member, so no id is ever reused.
type memberID uint64

func makeMemberID(generation uint32, node topology.NodeID) memberID {
	return memberID(generation)<<32 | memberID(node+1)
}

func (id memberID) getNode() topology.NodeID { return topology.NodeID(id) - 1 }
func (id memberID) getGeneration() uint32    { return uint32(id >> 32) }

// isValid excludes the ids that the Raft library reserves.
func (id memberID) isValid() bool { return uint32(id) != 0 && id.getGeneration() != math.MaxUint32 }

func getFoundingMembership(cluster *topology.Cluster, shard topology.ShardID) (founding membership) {
	for _, node := range cluster.GetFoundingReplicas(shard) {
		founding.Voters = insertMember(founding.Voters, makeMemberID(0, node))
	}
	return founding
}

func (m membership) isJoint() bool { return len(m.Outgoing) > 0 }

// listVoterSets returns the sets of which a quorum needs a majority.
func (m membership) listVoterSets() [][]memberID {
	if m.isJoint() {
		return [][]memberID{m.Outgoing, m.Voters}
	}
	return [][]memberID{m.Voters}
}

func (m membership) listVoters() []memberID {
	if m.isJoint() {
		return uniteMembers(m.Voters, m.Outgoing)
	}
	return m.Voters
}

func (m membership) listMembers() []memberID { return uniteMembers(m.Voters, m.Outgoing, m.Learners) }

func (m membership) hasVoter(id memberID) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.Outgoing, id)
}

// hasQuorum reports whether the voters that isCounted selects are a quorum.
func (m membership) hasQuorum(isCounted func(memberID) bool) bool {
	return !slices.ContainsFunc(m.listVoterSets(), func(voters []memberID) bool {
		return 2*countMatches(voters, isCounted) <= len(voters)
	})
}

func (m membership) hasMember(id memberID) bool {
	return m.hasVoter(id) || slices.Contains(m.Learners, id)
}

// hasRemoved reports whether id was introduced by this or an earlier version, and is no longer listed.
func (m membership) hasRemoved(id memberID) bool {
	return m.Version >= id.getGeneration() && !m.hasMember(id)
}

// isValid reports whether the Raft library accepts the membership.
func (m membership) isValid() bool {
	return len(m.Voters) > 0 && len(uniteMembers(m.Voters, m.Learners)) == len(m.Voters)+len(m.Learners) &&
		len(uniteMembers(m.Outgoing)) == len(m.Outgoing) &&
		!slices.ContainsFunc(m.listMembers(), func(id memberID) bool { return !id.isValid() })
}

// acceptsChange reports whether change is one of: leaving a joint membership, entering one explicitly, or a
// single step outside one.
func (m membership) acceptsChange(change *raftpb.ConfChangeV2) bool {
	if m.isJoint() {
		return change.LeaveJoint()
	}
	return (change.GetTransition() == raftpb.ConfChangeTransitionJointExplicit && len(change.Changes) > 0) ||
		(change.GetTransition() == raftpb.ConfChangeTransitionAuto && len(change.Changes) == 1)
}

// applyChange returns the membership after change, which is at position at.
func (m membership) applyChange(change *raftpb.ConfChangeV2, at position) membership {
	if !m.acceptsChange(change) {
		return m
	}
	next := membership{Version: m.Version + 1, Position: at, Voters: slices.Clone(m.Voters), Learners: slices.Clone(m.Learners)}
	if len(change.Context) > 0 {
		if _, err := next.Runs.UnmarshalMsg(change.Context); err != nil {
			return m
		}
	}
	if change.GetTransition() == raftpb.ConfChangeTransitionJointExplicit {
		next.Outgoing = m.Voters
	}
	for _, step := range change.Changes {
		id := memberID(step.GetNodeId())
		isChanged := func(other memberID) bool { return other == id }
		next.Voters, next.Learners = slices.DeleteFunc(next.Voters, isChanged), slices.DeleteFunc(next.Learners, isChanged)
		switch step.GetType() {
		case raftpb.ConfChangeAddNode:
			next.Voters = insertMember(next.Voters, id)
		case raftpb.ConfChangeAddLearnerNode:
			next.Learners = insertMember(next.Learners, id)
		case raftpb.ConfChangeRemoveNode:
		default:
			return m
		}
	}
	if !next.isValid() {
		return m
	}
	return next
}

// applyEntry returns the membership after logEntry and the change that it holds. The change is nil if
// the entry is a batch or has no effect.
func (m membership) applyEntry(logEntry *raftpb.Entry) (membership, *raftpb.ConfChangeV2) {
	if logEntry.GetType() != raftpb.EntryConfChangeV2 {
		return m, nil
	}
	change := &raftpb.ConfChangeV2{}
	if proto.Unmarshal(logEntry.Data, change) == nil {
		if next := m.applyChange(change, getPosition(logEntry)); next.Version != m.Version {
			return next, change
		}
	}
	return m, nil
}

func (m membership) getConfState() *raftpb.ConfState {
	confState := &raftpb.ConfState{AutoLeave: new(false)}
	for _, id := range m.Voters {
		confState.Voters = append(confState.Voters, uint64(id))
	}
	for _, id := range m.Outgoing {
		confState.VotersOutgoing = append(confState.VotersOutgoing, uint64(id))
	}
	for _, id := range m.Learners {
		if m.hasVoter(id) {
			confState.LearnersNext = append(confState.LearnersNext, uint64(id))
		} else {
			confState.Learners = append(confState.Learners, uint64(id))
		}
	}
	return confState
}

// uniteMembers returns the sorted union of sets.
func uniteMembers(sets ...[]memberID) []memberID {
	united := slices.Concat(sets...)
	slices.Sort(united)
	return slices.Compact(united)
}

func countMatches[Element any](elements []Element, isMatch func(Element) bool) (count int) {
	for _, element := range elements {
		if isMatch(element) {
			count++
		}
	}
	return count
}

// insertMember adds id to the sorted set ids.
func insertMember(ids []memberID, id memberID) []memberID {
	index, found := slices.BinarySearch(ids, id)
	if found {
		return ids
	}
	return slices.Insert(ids, index, id)
}

func listNodes(ids []memberID) []topology.NodeID {
	nodes := make([]topology.NodeID, len(ids))
	for index, id := range ids {
		nodes[index] = id.getNode()
	}
	slices.Sort(nodes)
	return nodes
}

func (m membership) findMember(node topology.NodeID) (id memberID, found bool) {
	for _, id := range m.listMembers() {
		if id.getNode() == node {
			return id, true
		}
	}
	return 0, false
}
