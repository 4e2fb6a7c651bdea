package shard

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/replication/raftnode"
)

// Node 1 is elected with its own demotion in its log, and commits it.
func TestLeaderAnnouncesTheCommitOfItsOwnDemotion(t *testing.T) {
	s := startTestSite(t, 3, 1)
	committed := commitDemotionOnLeaderOnly(s)
	s.nodes[0].crash()
	s.waitForRoleOfNode1(raftnode.Leader)
	hasApplied := func(index int) bool {
		return s.nodes[index].manager.findReplica(0).state.membership.Version >= committed.Version
	}
	s.waitUntil(time.Second, "node 1 applies its demotion", func() bool { return hasApplied(1) })
	s.waitUntil(tickInterval, "a remaining voter applies the demotion", func() bool { return hasApplied(2) || hasApplied(3) })
	s.waitForCommit(time.Second, 0)
}
