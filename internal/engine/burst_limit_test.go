package engine

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestBurstLimitBoundsTheQueueFromTheStart(t *testing.T) {
	for _, capacity := range []int{40, 400} {
		var burst burstLimit
		for now := time.Duration(0); now < time.Second; now += time.Millisecond {
			burst.pendingCount += min(3*capacity, max(0, burst.getRoom(now)))
			if wait := time.Duration(burst.pendingCount/capacity) * time.Millisecond; wait < time.Millisecond || wait > NodeTargetLatency*11/10 {
				t.Fatalf("capacity=%d per ms: the queue holds wait=%v at time=%v", capacity, wait, now)
			}
			for range capacity {
				burst.endCall(now)
			}
		}
	}
}

func TestForwardedCallsUseNoBurstLimit(t *testing.T) {
	engine, _ := newRefusalCounter(t)
	for range 2 * minBurstLimit {
		engine.Submit(Time{}, slowToken, &protocol.Request{Operation: protocol.OperationRelease, ID: "@iad:1"})
	}
	if limit := engine.GetStreamLimit(); limit != 3*minBurstLimit {
		t.Errorf("limit=%d, expected %d", limit, 3*minBurstLimit)
	}
}
