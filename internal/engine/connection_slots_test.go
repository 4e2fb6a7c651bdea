package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestBlockedPoolsLeaveConnectionsForOthers(t *testing.T) {
	const connectionLimit, blockedPoolCount = 16384, 8
	engine, _ := newRefusalCounter(t)
	engine.SetConnectionLimit(connectionLimit)
	parkReleases := func(pool string, callCount int, holdsConnection bool) (refusalCount int) {
		submission, _ := makeSubmission(protocol.Request{Operation: protocol.OperationRelease, ID: "@iad:1"}, callCount)
		submission.HoldsConnection = holdsConnection
		engine.SubmitGroup(Time{}, submission)
		engine.packets.flush(func(to topology.NodeID, packet *protocol.Packet) {
			for _, forwarded := range packet.Requests {
				engine.router.handleResponse(to, &protocol.ForwardedResponse{CallID: forwarded.CallID, ParkedPool: pool})
			}
		})
		return len(slices.DeleteFunc(slices.Clone(submission.Responses), func(response protocol.Response) bool { return response.Code == 0 }))
	}
	occupiedCount := 0
	for index := range 2 * connectionLimit {
		occupiedCount += 1 - parkReleases(fmt.Sprint("blocked-", index%blockedPoolCount), 1, true)
	}
	if occupiedCount > connectionLimit*3/4 || occupiedCount < connectionLimit/2 {
		t.Errorf("blocked pools occupy %d of connectionLimit=%d", occupiedCount, connectionLimit)
	}
	if refusalCount := parkReleases("healthy", 1000, true) + parkReleases("healthy", 1000, false); refusalCount != 0 {
		t.Errorf("refusalCount=%d for one batch and one stream of another pool", refusalCount)
	}
	engine.now.Monotonic = time.Minute
	if engine.router.scanCalls(); engine.router.connectionSlots.GetTotalCount() != 0 {
		t.Errorf("slotCount=%d after every call has timed out", engine.router.connectionSlots.GetTotalCount())
	}
}

// The leader that keeps the waiting confirm can fail, so the router must keep it too.
func TestConfirmWithoutParkedSlotIsDetached(t *testing.T) {
	engine, _ := newRefusalCounter(t)
	engine.SetConnectionLimit(0)
	submission, observer := makeSubmission(protocol.Request{Operation: protocol.OperationConfirm, ID: "@iad:1"}, 1)
	submission.HoldsConnection = true
	engine.SubmitGroup(Time{}, submission)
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
	observer.assertEvents(t, "[0] completed")
	if code := submission.Responses[0].Code; !code.IsRetryable() || detachedCopyCount != 1 {
		t.Errorf("code=%d detachedCopyCount=%d, expected a retryable code and 1 copy", code, detachedCopyCount)
	}
	engine.now.Monotonic = timing.DetachedCallTimeout
	if engine.router.scanCalls(); len(engine.router.calls) != 0 || engine.router.detached.slots.GetTotalCount() != 0 {
		t.Errorf("callCount=%d slotCount=%d after the timeout", len(engine.router.calls), engine.router.detached.slots.GetTotalCount())
	}
}
