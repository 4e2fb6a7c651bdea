package transport

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

// The router lets a call wait for the part of this time that exceeds timing.MaxProgressTime.
func TestSlowLinkHealsWithinTheReconnectTime(t *testing.T) {
	for _, roundTrip := range []time.Duration{400 * time.Millisecond, 750 * time.Millisecond} {
		fakeclock.RunTest(t, func(t *testing.T) {
			network := newTestNetwork(t, networkOptions{siteCount: 2, nodesPerSite: 3, roundTrip: roundTrip, useTLS: true, isInMemory: true}).startAllNodes()
			network.requireResponse(localNode, remoteNode, testTimeout)
			network.cutLink(0, 1)
			network.tryRequest(localNode, remoteNode, 7*time.Second)
			network.links.HealAll()
			if elapsed, limit := network.requireResponse(localNode, remoteNode, testTimeout), timing.GetReconnectTime(roundTrip); elapsed > limit {
				t.Errorf("roundTrip=%s: the first response came elapsed=%s after the heal, expected at most %s", roundTrip, elapsed, limit)
			}
		})
	}
}
