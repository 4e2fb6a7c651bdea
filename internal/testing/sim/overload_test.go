package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// checkOverloadResponses floods a site whose event loops each take turnDuration per turn, through the nodes of both sites.
func checkOverloadResponses(t *testing.T, seed uint64, turnDuration time.Duration) {
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 1e9)
	scenario.RunFor(time.Second)
	var calls []*Call
	runSecond := func(callsPerMillisecond int) {
		for range 1000 {
			for range callsPerMillisecond {
				calls = append(calls, scenario.Submit(scenario.drawSiteNode(scenario.drawSite()), makeGrant(scenario.MakeID(0), 1), nil))
			}
			scenario.RunFor(time.Millisecond)
		}
	}
	runSecond(1)
	calls = nil
	for _, id := range scenario.ListSiteNodes(0) {
		scenario.SetCPUStalls(id, turnDuration, 10*time.Millisecond)
		scenario.RunFor(turnDuration / 3)
	}
	for range 5 {
		runSecond(8)
	}
	scenario.WaitForResponses(calls...)
	for _, call := range calls {
		code := call.Response.Code
		scenario.require(code == protocol.CodeOK || code == protocol.CodeOverloaded, "%v, expected ok or overloaded", call)
	}
	grantCount := len(selectCalls(calls, protocol.CodeOK))
	scenario.require(grantCount >= 4000 && grantCount < len(calls), "grantCount=%d of %d, expected at least 4000 and some refusals", grantCount, len(calls))
}

func TestOverloadIsReportedAsOverloadedAndSalesContinue(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) { checkOverloadResponses(t, seed, 300*time.Millisecond) })
}

// Another site gets nothing from these nodes for over a second, exactly as during a cut.
func TestKnownBugStarvedSiteIsReportedAsUnreachable(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "home_unreachable", func(t *testing.T) { checkOverloadResponses(t, 1, 1500*time.Millisecond) })
}
