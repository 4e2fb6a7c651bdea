package shard

import (
	"strings"
	"testing"
	"time"
)

// Node 0 lacks the record, and forwards the operator's request to the nodes that have it.
func TestForwardedBootstrapCreatesNoShardBesideARecord(t *testing.T) {
	s := newTestSite(t, 1, newTestCluster(3, 0, 3))
	isRecorded := true
	for index, node := range s.nodes {
		node.start()
		node.manager.config.IsBootstrapRecorded = func() bool { return isRecorded && index > 0 }
	}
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
	if !strings.Contains(problem, "bootstrap record") {
		t.Errorf("problem=%q does not name the bootstrap record", problem)
	}
	isRecorded = false
	requestBootstrap()
	s.waitForCommit(time.Second, 0)
}
