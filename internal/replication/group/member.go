package group

import (
	"fmt"
	"math"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// MemberID is a Raft id: a generation in the high 32 bits, and the node id plus one in the low 32. The
// generation is the Version of the membership that introduced the member, so no id is ever reused.
type MemberID uint64

// MakeMemberID returns the id of the member that the membership with Version generation introduced on node.
func MakeMemberID(generation uint32, node topology.NodeID) MemberID {
	return MemberID(generation)<<32 | MemberID(node+1)
}

// GetNode returns the node that runs the member.
func (id MemberID) GetNode() topology.NodeID { return topology.NodeID(id) - 1 }

// GetGeneration returns 0 for a member of the initial membership.
func (id MemberID) GetGeneration() uint32 { return uint32(id >> 32) }

// IsValid excludes the ids that the Raft library reserves.
func (id MemberID) IsValid() bool { return uint32(id) != 0 && id.GetGeneration() != math.MaxUint32 }

// UniteMembers returns the sorted union of sets.
func UniteMembers(sets ...[]MemberID) []MemberID {
	united := slices.Concat(sets...)
	slices.Sort(united)
	return slices.Compact(united)
}

// ListNodes returns the sorted nodes of ids.
func ListNodes(ids []MemberID) []topology.NodeID {
	nodes := make([]topology.NodeID, len(ids))
	for index, id := range ids {
		nodes[index] = id.GetNode()
	}
	slices.Sort(nodes)
	return nodes
}

// GetNodeName falls back to the id of a node that cluster does not list yet.
func GetNodeName(cluster *topology.Cluster, id topology.NodeID) string {
	if node := cluster.GetNode(id); node != nil {
		return node.Name
	}
	return fmt.Sprint(id)
}

// ListNodeNames applies GetNodeName to nodes.
func ListNodeNames(cluster *topology.Cluster, nodes []topology.NodeID) (names []string) {
	for _, node := range nodes {
		names = append(names, GetNodeName(cluster, node))
	}
	return names
}

// IsDrained is false for a node that cluster does not list yet.
func IsDrained(cluster *topology.Cluster, id topology.NodeID) bool {
	node := cluster.GetNode(id)
	return node != nil && node.Drained
}

// CountMatches counts the members or nodes that count toward a quorum.
func CountMatches[Element any](elements []Element, isMatch func(Element) bool) (count int) {
	for _, element := range elements {
		if isMatch(element) {
			count++
		}
	}
	return count
}
