package shard

import (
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
	requestBootstrap := func() {
		for range 20 {
			node := s.nodes[0]
			node.runOnLoop(node.manager, func() { node.manager.Bootstrap(false) })
			s.runFor(100 * time.Millisecond)
		}
	}
	requestBootstrap()
	s.requireNoLeader(time.Second)
	isRecorded = false
	requestBootstrap()
	s.waitForCommit(time.Second, 0)
}
