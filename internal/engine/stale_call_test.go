package engine

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The shard has a watermark of an earlier process that covers the next 2^31 calls of this one.
func TestRouterLeavesTheWatermarkOfAnEarlierProcess(t *testing.T) {
	engine, _ := newRefusalCounter(t)
	var callIDs []uint64
	engine.config.Send = func(_ topology.NodeID, packet *protocol.Packet) {
		for _, forwarded := range packet.Requests {
			callIDs = append(callIDs, forwarded.CallID)
		}
	}
	engine.config.Respond = func(_ uint64, response *protocol.Response) { t.Errorf("the caller got response=%+v", response) }
	engine.Submit(Time{}, healthyToken, &protocol.Request{Operation: protocol.OperationGrant, ID: "@fra/1:a", Pool: "show", Quantity: 1})
	for index := range maxStaleCount + 1 {
		if err := engine.Advance(Time{}); err != nil || len(callIDs) != index+1 {
			t.Fatalf("callIDs=%v and err=%v after staleCount=%d, expected one more send", callIDs, err, index)
		}
		if isCovered := callIDs[index]-callIDs[0] < 1<<(31+slotBits); isCovered != (index < maxStaleCount) {
			t.Fatalf("callIDs=%x has isCovered=%t at index=%d", callIDs, isCovered, index)
		}
		if index > 0 {
			engine.router.completeCall(callIDs[index-1], &protocol.Response{Code: protocol.CodePoolClosed})
		}
		engine.router.completeCall(callIDs[index], &protocol.Response{Code: protocol.CodeStaleCall})
	}
}
