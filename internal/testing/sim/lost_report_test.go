package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// dropPushedReports drops each packet between sites with a lease grant, unless its sender's site has had a lease request since its last one.
func (scenario *scenario) dropPushedReports() {
	isRequested := map[[2]int]bool{}
	scenario.network.observePacket = func(from, to topology.NodeID, packet *protocol.Packet) {
		fromSite, toSite := from.GetSiteIndex(), to.GetSiteIndex()
		if slices.ContainsFunc(packet.Envelopes, func(envelope protocol.Envelope) bool { return len(envelope.LeaseRequests) > 0 }) {
			isRequested[[2]int{toSite, fromSite}] = true
		}
		if fromSite == toSite || !slices.ContainsFunc(packet.Envelopes, func(envelope protocol.Envelope) bool { return len(envelope.LeaseGrants) > 0 }) {
			return
		}
		if !isRequested[[2]int{fromSite, toSite}] {
			scenario.Schedule(0, scenario.AddLinkFault(LinkFault{From: []topology.NodeID{from}, To: []topology.NodeID{to}, LossProbability: 1}))
		}
		isRequested[[2]int{fromSite, toSite}] = false
	}
}

// The workload is that of TestLargeRequestGetsUnitsThatHaveJustMoved. See journal/bug-large-request-while-rights-move.md.
func TestLargeRequestIsGrantedIfThePushedReportIsLost(t *testing.T) {
	runSeeds(t, 64, checkLargeRequestsWithLostReports)
}

// With these seeds, a site confirms a transfer after its last report, which is newer than the start of the shortage.
func TestLargeRequestIsGrantedIfATransferFollowsTheLastReport(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{393, 363} {
		checkLargeRequestsWithLostReports(t, seed)
	}
}

func checkLargeRequestsWithLostReports(t *testing.T, seed uint64) {
	const reachableUnits = 2000
	scenario := newScenario(t, makeFixedLatencyConfig(seed, 160*time.Millisecond), 3000)
	scenario.RunFor(2 * time.Second)
	scenario.Partition(scenario.ListSiteNodes(2))
	scenario.RunFor(5 * time.Second)
	scenario.dropPushedReports()
	for index := range 120 {
		siteIndex, quantity := index/3%2, int64(reachableUnits)
		if index%3 == 1 {
			siteIndex, quantity = 1-siteIndex, 50
		}
		call := scenario.submitAtHome(makeGrant(scenario.MakeShardID(topology.MakeShardID(siteIndex, scenario.random.IntN(3))), quantity), nil)
		scenario.WaitForResponses(call)
		scenario.require(call.Response.Code == protocol.CodeOK, "%v at index=%d, although reachableUnits=%d", call, index, reachableUnits)
		scenario.expectCode(protocol.CodeOK, siteIndex, makeRelease(call.Request.ID, "", 0))
		scenario.RunFor(drawUniform(scenario.random, 0, 100*time.Millisecond))
	}
}
