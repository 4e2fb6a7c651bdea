package engine

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

var remoteShard = topology.MakeShardID(1, 0)

// runRemoteCall submits a call for remoteShard, whose site responds once isHealed returns true. It returns when the call is
// refused, or sent to the healed site.
func runRemoteCall(engine *Engine, isHealed func(elapsed time.Duration) bool) (elapsed time.Duration, code protocol.Code) {
	engine.config.Respond = func(_ uint64, response *protocol.Response) { code = response.Code }
	engine.Submit(engine.now, 1, &protocol.Request{Operation: protocol.OperationRelease, ID: "@iad/0:1"})
	for isSent := false; code == 0 && !isSent; elapsed += probeInterval {
		if isHealed(elapsed) {
			engine.directory.recordReply(engine.directory.getRoute(remoteShard))
		}
		engine.now.Monotonic += probeInterval
		engine.directory.advance()
		engine.router.advance()
		engine.packets.flush(func(_ topology.NodeID, packet *protocol.Packet) {
			isSent = isSent || isHealed(elapsed) && len(packet.Requests) > 0
		})
	}
	return elapsed, code
}

func isNeverHealed(time.Duration) bool { return false }

// newCutOffEngine returns an engine that has measured roundTrip, and then found remoteShard unreachable.
func newCutOffEngine(t *testing.T, roundTrip time.Duration) *Engine {
	engine, _ := newRefusalCounter(t)
	route := engine.directory.getRoute(remoteShard)
	engine.directory.recordQueryResponse(route.node, roundTrip)
	runProbeRounds(engine, route, 5*time.Second, func(topology.NodeID) {})
	return engine
}

// checkCallAfterHeal submits a call timing.MaxProgressTime after a heal.
func checkCallAfterHeal(t *testing.T, roundTrip time.Duration) {
	remainingTime := timing.GetReconnectTime(roundTrip) - timing.MaxProgressTime - probeInterval
	if elapsed, code := runRemoteCall(newCutOffEngine(t, roundTrip), func(elapsed time.Duration) bool { return elapsed >= remainingTime }); code != 0 {
		t.Errorf("roundTrip=%v: code=%v after elapsed=%v, expected the call to be sent", roundTrip, code, elapsed)
	}
}

func TestCallOutlastsTheReconnectionOfASlowLink(t *testing.T) {
	for _, roundTrip := range []time.Duration{500 * time.Millisecond, 750 * time.Millisecond} {
		checkCallAfterHeal(t, roundTrip)
	}
}

// See journal/bug-slow-link-refused-while-connecting.md.
func TestKnownBugCallIsRefusedWhileTheSlowestLinkReconnects(t *testing.T) {
	knownbug.ExpectFailure(t, "expected the call to be sent", func(t *testing.T) { checkCallAfterHeal(t, time.Second) })
}

func TestOnlySlowLinksDelayRefusalsDuringACut(t *testing.T) {
	for roundTrip, expectedTime := range map[time.Duration]time.Duration{
		80 * time.Millisecond: 0, 375 * time.Millisecond: 0, 750 * time.Millisecond: 1500 * time.Millisecond, time.Minute: 2 * time.Second,
	} {
		if elapsed, code := runRemoteCall(newCutOffEngine(t, roundTrip), isNeverHealed); elapsed != expectedTime || code != protocol.CodeHomeUnreachable {
			t.Errorf("roundTrip=%v: code=%v after elapsed=%v, expected home_unreachable after %v", roundTrip, code, elapsed, expectedTime)
		}
	}
}

func TestOnlyTheFirstContactWaitsForASiteOfUnknownDistance(t *testing.T) {
	engine, _ := newRefusalCounter(t)
	for _, expectedTime := range []time.Duration{timing.FirstContactTimeout, 0} {
		if elapsed, code := runRemoteCall(engine, isNeverHealed); elapsed != expectedTime || code != protocol.CodeHomeUnreachable {
			t.Errorf("code=%v after elapsed=%v, expected home_unreachable after %v", code, elapsed, expectedTime)
		}
	}
}
