package shard

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func appendTestShards(cluster *topology.Cluster, count int) (grown *topology.Cluster, shards []topology.ShardID) {
	site := cluster.Sites[0]
	grown = newTestCluster(0, len(site.Nodes)+count, cluster.ReplicaCount)
	site.Nodes = slices.Concat(site.Nodes, grown.Sites[0].Nodes[len(site.Nodes):])
	grown.Sites[0] = site
	return grown, grown.AppendShards(0, count)
}

// addShards appends count nodes with a shard each, starts every node, and waits for the steady state.
func (s *testSite) addShards(count int) (shards []topology.ShardID) {
	s.t.Helper()
	s.cluster, shards = appendTestShards(s.cluster, count)
	for _, id := range s.cluster.ListNodes()[len(s.nodes):] {
		s.addNode(id)
	}
	s.editNodes(slices.Clone)
	s.startAll()
	s.scheduleBootstrap()
	s.requireSteadyState(10 * time.Second)
	return shards
}

func TestShardThatIsAddedWhileAVoterIsDownIsNoDamage(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.nodes[0].kill()
	s.nodes[1].kill()
	s.addShards(1)
}

func TestWatermarkOfAnAddedShardProvesItsDisk(t *testing.T) {
	s := startTestSite(t, 3, 0)
	added := s.addShards(3)[0]
	s.nodes[3].kill()
	s.nodes[4].kill()
	s.nodes[4].start()
	s.waitForCommit(3*time.Second, added)
}

// The witnesses are down, so only the voters' watermarks know of the later commits.
func TestWatermarksHaltARestoredAddedShard(t *testing.T) {
	s := startTestSite(t, 3, 0)
	added, snapshots := s.addShards(3)[0], s.cloneDisks()
	s.waitForCommit(time.Second, added)
	for index, node := range s.nodes {
		node.kill()
		node.fs = snapshots[index]
	}
	for _, node := range s.nodes[3:] {
		node.start()
	}
	if s.runFor(time.Second); !s.nodes[3].manager.findReplica(added).recovery.IsHalted() {
		t.Errorf("shard=%d is not halted on old disks\n%s", added, s.describe())
	}
}

func TestLeadershipIsEvenAfterAddedNodesAreDrained(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = 100 * time.Millisecond
	for _, shard := range s.addShards(3) {
		s.setDrained(shard.GetIndex(), true)
		s.runFor(5 * time.Second)
	}
	s.waitForLeaders(0, 1, 2, 0, 1, 2)
}

func TestSpareLeadsTheShardOfADrainedNode(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.setDrained(0, true)
	s.waitForLeaders(3, 1, 2)
}

// The spare gives each added leader a higher index than its shard.
func TestAddedLeaderRanksFirstBehindASpare(t *testing.T) {
	s := startTestSite(t, 3, 1)
	for _, shard := range s.addShards(3) {
		r := s.findLeader(shard).manager.findReplica(shard)
		if first := slices.MinFunc(r.state.membership.Voters, r.comparePreferences); first != r.id {
			t.Errorf("shard=%d ranks node=%d first, expected node=%d", shard, first.GetNode(), r.id.GetNode())
		}
	}
}

func (s *testSite) waitForLeaders(expected ...topology.NodeID) {
	s.t.Helper()
	s.waitUntil(10*time.Second, "each shard has the expected leader", func() bool {
		return slices.EqualFunc(s.cluster.ListShards(), expected, func(shard topology.ShardID, leader topology.NodeID) bool {
			return s.findLeader(shard) == s.nodes[leader]
		})
	})
}

// A voter that a poll does not ask could not contradict its predecessors' restored disks.
func TestPollAsksEveryReplacementNode(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		initial := newTestCluster(rapid.IntRange(3, 30).Draw(t, "shardCount"), rapid.IntRange(0, 2).Draw(t, "spareCount"), 3)
		cluster, _ := appendTestShards(initial, rapid.IntRange(0, 5).Draw(t, "addedCount"))
		for _, shard := range cluster.ListShards() {
			self, replacements := cluster.GetPreferredLeader(shard), ListReplacementNodes(cluster, shard)
			witnesses := recovery.SelectWitnesses(cluster, shard, self)
			polled := slices.Concat(witnesses.Local, witnesses.Substitutes, []topology.NodeID{self})
			if missing := subtractNodes(replacements, polled); len(missing) > 0 {
				t.Fatalf("shard=%d does not poll nodes=%v of replacements=%v", shard, missing, replacements)
			}
		}
	})
}

func TestAddedSiteWitnessesOnlyLaterShards(t *testing.T) {
	cluster := newTestCluster(3, 1, 3)
	cluster.Sites = append(cluster.Sites, newTestCluster(3, 0, 3).Sites[0])
	cluster.Sites[1].MapVersion = 1
	later := cluster.AppendShards(0, 1)[0]
	m := &ReplicaManager{config: Config{Cluster: cluster, Node: topology.MakeNodeID(1, 0)}}
	for shard, expectedCount := range map[topology.ShardID]int{0: 0, later: 3} {
		if remote := recovery.SelectWitnesses(cluster, shard, 0).Remote; len(remote) != expectedCount || m.isDeselected(shard) != (expectedCount == 0) {
			t.Errorf("shard=%d has remote=%v and isDeselected=%t, expected count=%d", shard, remote, m.isDeselected(shard), expectedCount)
		}
	}
}
