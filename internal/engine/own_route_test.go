package engine

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A restarted node takes itself for the leader of its preferred shard, although another node leads it.
func TestNodeThatDoesNotLeadItsShardAsksForTheLeaderAtOnce(t *testing.T) {
	engine, _ := newRefusalCounter(t)
	queryCount := 0
	engine.config.Send = func(_ topology.NodeID, packet *protocol.Packet) { queryCount += len(packet.LeaderQueries) }
	engine.Submit(Time{}, healthyToken, &protocol.Request{Operation: protocol.OperationCancel, ID: "@fra/0:a"})
	for now := time.Duration(0); now <= probeInterval; now += time.Millisecond {
		if err := engine.Advance(Time{Monotonic: now}); err != nil {
			t.Fatal(err)
		}
	}
	if queryCount == 0 {
		t.Errorf("the node sent no leader query within probeInterval=%v", probeInterval)
	}
}

func TestIDOfAnUnknownIncarnationIsRetryable(t *testing.T) {
	engine, _ := newRefusalCounter(t)
	for id, expected := range map[string]protocol.Code{"@fra/0.1:a": protocol.CodeHomeUnreachable, "@fra/0.01:a": protocol.CodeInvalidRequest} {
		var actual protocol.Code
		engine.config.Respond = func(_ uint64, response *protocol.Response) { actual = response.Code }
		if engine.Submit(Time{}, healthyToken, &protocol.Request{Operation: protocol.OperationCancel, ID: id}); actual != expected {
			t.Errorf("id=%q has code=%v, expected %v", id, actual, expected)
		}
	}
}
