package engine

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// submitCancelAfterStall stalls an engine whose shard has a deletion meanwhile. delay after the resumption, it submits two cancels in
// turn, and returns their codes.
func submitCancelAfterStall(t *testing.T, stallDuration, delay time.Duration) (codes []protocol.Code) {
	const deletionTick = 7
	engine, _ := newRefusalCounter(t)
	var sent []protocol.ForwardedRequest
	engine.config.Send = func(_ topology.NodeID, packet *protocol.Packet) { sent = append(sent, packet.Requests...) }
	engine.config.Respond = func(token uint64, response *protocol.Response) {
		if token == healthyToken {
			codes = append(codes, response.Code)
		}
	}
	now := Time{Monotonic: time.Second}
	advanceEngine := func(elapsed time.Duration) {
		now.Monotonic += elapsed
		if err := engine.Advance(now); err != nil {
			t.Fatal(err)
		}
	}
	engine.Submit(now, slowToken, &protocol.Request{Operation: protocol.OperationGetGrant, ID: "@iad/1:timer"})
	advanceEngine(stallDuration)
	for range delay / scanInterval {
		advanceEngine(scanInterval)
	}
	for range 2 {
		sent = nil
		engine.Submit(now, healthyToken, &protocol.Request{Operation: protocol.OperationCancel, ID: "@fra/1:order"})
		for advanceEngine(0); len(sent) > 0; advanceEngine(0) {
			forwarded, response := sent[0], protocol.Response{Code: protocol.CodeOK}
			if sent = sent[1:]; forwarded.Request.NextDeletionTick <= deletionTick {
				response = protocol.Response{Code: protocol.CodeStaleCall, DeletionTick: deletionTick}
			}
			engine.router.completeCall(forwarded.CallID, &response)
		}
	}
	return codes
}

func TestWriteThatWaitedInAStalledNodeDoesNotPassADeletion(t *testing.T) {
	for _, test := range []struct {
		stallDuration, delay time.Duration
		expected             protocol.Code
	}{
		{2 * time.Second, 0, protocol.CodeTimeout},
		{2 * time.Second, backlogReadTime, protocol.CodeOK},
		{scanInterval, 0, protocol.CodeOK},
	} {
		if codes := submitCancelAfterStall(t, test.stallDuration, test.delay); len(codes) != 2 || codes[0] != test.expected || codes[1] != test.expected {
			t.Errorf("test=%+v got codes=%v", test, codes)
		}
	}
}

// The network has delayed an attempt on its way to a running node. See journal/bug-delayed-copy-cancels-reused-id.md.
func TestKnownBugAttemptThatArrivesAfterADeletionActsOnTheReusedID(t *testing.T) {
	knownbug.ExpectFailure(t, "was executed", func(t *testing.T) {
		if codes := submitCancelAfterStall(t, 0, 0); codes[0] == protocol.CodeOK {
			t.Error("the abandoned cancel was executed after the deletion")
		}
	})
}
