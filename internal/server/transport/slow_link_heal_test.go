package transport

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/fakeclock"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-parked-report-was-no-reply.md.
func TestKnownBugSlowLinkHealsLate(t *testing.T) {
	knownbug.ExpectFailure(t, "after the heal", func(t *testing.T) {
		fakeclock.RunTest(t, func(t *testing.T) {
			const roundTrip = 750 * time.Millisecond
			network := newTestNetwork(t, networkOptions{siteCount: 2, nodesPerSite: 3, roundTrip: roundTrip, useTLS: true, isInMemory: true}).startAllNodes()
			network.requireResponse(localNode, remoteNode, testTimeout)
			network.cutLink(0, 1)
			network.tryRequest(localNode, remoteNode, 7*time.Second)
			network.links.HealAll()
			// The response to a request that is sent at healLimit takes one roundTrip.
			if elapsed := network.requireResponse(localNode, remoteNode, testTimeout); elapsed > healLimit+roundTrip {
				t.Errorf("the first response came elapsed=%s after the heal, expected at most %s", elapsed, healLimit+roundTrip)
			}
		})
	})
}
