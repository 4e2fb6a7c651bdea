package shard

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// minFollowerStall is well above the wait for a paced flush.
const minFollowerStall = 25 * time.Millisecond

// ListStalledFollowers returns, in any order, the nodes that are much later with an acknowledgement than the rest of their
// shard. It omits one that is late by electionTimeout, since that has lost its own leaderships.
func (m *ReplicaManager) ListStalledFollowers() (nodes []topology.NodeID) {
	for _, leadership := range m.leaderships {
		s := leadership.replica.supervisor
		if !slices.ContainsFunc(s.followerList, s.isStalled) {
			continue
		}
		for id, member := range s.followers {
			if s.isStalled(member) {
				nodes = append(nodes, id.GetNode())
			}
		}
	}
	return nodes
}

func (s *supervisor) isStalled(member *follower) bool {
	wait := member.writes.currentWait
	return wait >= minFollowerStall && wait < electionTimeout &&
		wait > stalledWriteFactor*max(s.commits.currentWait, s.commits.longestWait, s.commits.summary.UpperQuartile)
}
