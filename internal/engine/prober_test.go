package engine

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// runProbeRounds keeps route in use for duration, and calls handleQuery for each packet.
func runProbeRounds(engine *Engine, route *route, duration time.Duration, handleQuery func(to topology.NodeID)) {
	for range duration / probeInterval {
		engine.now.Monotonic += probeInterval
		engine.directory.expectReply(route)
		engine.directory.advance()
		engine.packets.flush(func(to topology.NodeID, _ *protocol.Packet) { handleQuery(to) })
	}
}

func TestEmptyBudgetDoesNotHideAHeal(t *testing.T) {
	engine, _ := newRefusalCounter(t)
	route, queryCount := engine.directory.getRoute(1), 0
	runProbeRounds(engine, route, 2*time.Second, func(topology.NodeID) {})
	engine.budget.siteQueries.spentTokens, engine.budget.leaderQueries.spentTokens = packetBurst, packetBurst
	runProbeRounds(engine, route, unreachableProbeInterval, func(topology.NodeID) { queryCount++ })
	if !route.isUnreachable() || queryCount == 0 {
		t.Errorf("probeCount=%d queryCount=%d, expected a query about an unreachable shard", route.probeCount, queryCount)
	}
}

func TestEmptyBudgetDoesNotHideALeaderOfAResponsiveSite(t *testing.T) {
	engine, _ := newRefusalCounter(t)
	route := engine.directory.getRoute(1)
	runProbeRounds(engine, route, 2*time.Second, func(topology.NodeID) {})
	engine.budget.leaderQueries.spentTokens = packetBurst
	runProbeRounds(engine, route, 2*unreachableProbeInterval, func(to topology.NodeID) {
		engine.directory.recordQueryResponse(to, time.Millisecond)
		engine.directory.handleNotice(protocol.LeaderNotice{Shard: route.shard, Node: route.node, IsServing: to == route.node})
	})
	if route.isUnreachable() {
		t.Errorf("probeCount=%d, expected a reachable shard", route.probeCount)
	}
}

// A shard probes a healthy peer before each handoff on an idle route, and must still be able to detect a failure.
func TestOnlyPromptResponsesRefundProbes(t *testing.T) {
	for roundTrip, expectedCount := range map[time.Duration]int{time.Millisecond: 2 * packetBurst, timing.FirstProbeDelay: packetBurst} {
		engine, _ := newRefusalCounter(t)
		route, queryCount := engine.directory.getRoute(1), 0
		for range 2 * packetBurst {
			engine.directory.sendQuery(route.node, &engine.budget.leaderQueries, priorityHigh, route)
			engine.packets.flush(func(to topology.NodeID, packet *protocol.Packet) {
				if len(packet.LeaderQueries) > 0 {
					queryCount++
					engine.directory.recordQueryResponse(to, roundTrip)
				}
			})
		}
		if queryCount != expectedCount {
			t.Errorf("roundTrip=%v: queryCount=%d, expected %d", roundTrip, queryCount, expectedCount)
		}
	}
}

func TestOnlyTheShortestRoundTripDelaysTheDetectionOfACut(t *testing.T) {
	for _, test := range []struct {
		roundTrips   []time.Duration
		expectedTime time.Duration
	}{
		{nil, time.Second},
		{[]time.Duration{5 * time.Second, 400 * time.Millisecond, 5 * time.Second}, time.Second},
		{[]time.Duration{900 * time.Millisecond}, 1450 * time.Millisecond},
		{[]time.Duration{-time.Minute, 900 * time.Millisecond}, 1450 * time.Millisecond}, // The first query was from an earlier process.
		{[]time.Duration{5 * time.Second}, 2050 * time.Millisecond},
	} {
		engine, _ := newRefusalCounter(t)
		route := engine.directory.getRoute(1)
		for _, roundTrip := range test.roundTrips {
			engine.directory.recordQueryResponse(route.node, roundTrip)
		}
		engine.now.Monotonic += time.Minute
		runProbeRounds(engine, route, test.expectedTime-probeInterval, func(topology.NodeID) {})
		isEarly := route.isUnreachable()
		if runProbeRounds(engine, route, probeInterval, func(topology.NodeID) {}); isEarly || !route.isUnreachable() {
			t.Errorf("roundTrips=%v: isEarly=%t probeCount=%d, expected an unreachable shard after %v", test.roundTrips, isEarly, route.probeCount, test.expectedTime)
		}
	}
}
