package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestBlockedPoolsLeaveConnectionsForOthers(t *testing.T) {
	const connectionLimit, blockedPoolCount = 16384, 8
	engine, refusalCounts := newRefusalCounter(t)
	engine.SetConnectionLimit(connectionLimit)
	parkRelease := func(token uint64, pool string, connection *Connection) {
		engine.SubmitOnConnection(Time{}, token, &protocol.Request{Operation: protocol.OperationRelease, ID: "@iad:1"}, connection)
		engine.packets.flush(func(to topology.NodeID, packet *protocol.Packet) {
			for _, forwarded := range packet.Requests {
				engine.router.handleResponse(to, &protocol.ForwardedResponse{CallID: forwarded.CallID, ParkedPool: pool})
			}
		})
	}
	for index := range 2 * connectionLimit {
		parkRelease(slowToken, fmt.Sprint("blocked-", index%blockedPoolCount), &Connection{})
	}
	if occupiedCount := 2*connectionLimit - refusalCounts[slowToken]; occupiedCount > connectionLimit*3/4 || occupiedCount < connectionLimit/2 {
		t.Errorf("blocked pools occupy %d of connectionLimit=%d", occupiedCount, connectionLimit)
	}
	var batch Connection
	for range 1000 {
		parkRelease(healthyToken, "healthy", &batch)
		parkRelease(healthyToken, "healthy", nil)
	}
	if refusalCounts[healthyToken] != 0 {
		t.Errorf("refusalCount=%d for one batch and one stream of another pool", refusalCounts[healthyToken])
	}
	engine.now.Monotonic = time.Minute
	if engine.router.scanCalls(); engine.router.connectionSlots.GetTotalCount() != 0 {
		t.Errorf("slotCount=%d after every call has timed out", engine.router.connectionSlots.GetTotalCount())
	}
}

// The leader that keeps the waiting confirm can fail, so the router must keep it too.
func TestConfirmWithoutParkedSlotIsDetached(t *testing.T) {
	engine, refusalCounts := newRefusalCounter(t)
	engine.SetConnectionLimit(0)
	engine.SubmitOnConnection(Time{}, slowToken, &protocol.Request{Operation: protocol.OperationConfirm, ID: "@iad:1"}, &Connection{})
	detachedCopyCount := 0
	for range 2 {
		engine.packets.flush(func(to topology.NodeID, packet *protocol.Packet) {
			for _, forwarded := range packet.Requests {
				if forwarded.Request.DetachedAge != 0 {
					detachedCopyCount++
				}
				engine.router.handleResponse(to, &protocol.ForwardedResponse{CallID: forwarded.CallID, ParkedPool: "blocked"})
			}
		})
		engine.now.Monotonic += scanInterval
		engine.router.advance()
	}
	if refusalCounts[slowToken] != 1 || detachedCopyCount != 1 {
		t.Errorf("refusalCount=%d detachedCopyCount=%d, expected 1 of each", refusalCounts[slowToken], detachedCopyCount)
	}
	engine.now.Monotonic = timing.DetachedCallTimeout
	if engine.router.scanCalls(); len(engine.router.calls) != 0 || engine.router.detached.slots.GetTotalCount() != 0 {
		t.Errorf("callCount=%d slotCount=%d after the timeout", len(engine.router.calls), engine.router.detached.slots.GetTotalCount())
	}
}
