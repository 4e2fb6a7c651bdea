package engine

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestRouteLeavesAnUnresponsiveLeaderOfTheSameTerm(t *testing.T) {
	engine, _ := newRefusalCounter(t)
	engine.directory.handleNotice(protocol.LeaderNotice{Shard: 1, Node: 1, Term: 5, IsServing: true})
	route := engine.directory.getRoute(1)
	for range suspectedProbeCount {
		route.probeCount++
		engine.directory.handleNotice(protocol.LeaderNotice{Shard: 1, Node: 2, Term: 5, IsServing: true})
	}
	if route.node != 2 {
		t.Errorf("node=%d, expected 2", route.node)
	}
}
