package shard

import (
	"strings"
	"testing"
	"time"
)

// Only node 2 has the record. Node 0 forwards the operator's request, and is a quorum with node 1.
func TestForwardedBootstrapCreatesNoShardBesideARecord(t *testing.T) {
	s := newTestSite(t, 1, newTestCluster(3, 0, 3))
	for _, node := range s.nodes {
		node.start()
	}
	records := MemoryCreationRecords{}
	for _, shard := range s.nodes[0].manager.config.Cluster.ListShards() {
		records.SaveRecord(shard)
	}
	s.nodes[2].manager.config.CreationRecords = records
	var problem string
	requestBootstrap := func() {
		for range 20 {
			node := s.nodes[0]
			node.runOnLoop(node.manager, func() { problem = node.manager.Bootstrap(false)[0] })
			s.runFor(100 * time.Millisecond)
		}
	}
	requestBootstrap()
	s.requireNoLeader(time.Second)
	for index, node := range s.nodes {
		if node.manager.findReplica(0).recovery.HasJoinedCreation {
			t.Errorf("node=%d has joined a second creation", index)
		}
	}
	if !strings.Contains(problem, "bootstrap record") {
		t.Errorf("problem=%q does not name the bootstrap record", problem)
	}
	clear(records)
	requestBootstrap()
	s.waitForCommit(time.Second, 0)
}
