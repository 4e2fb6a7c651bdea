package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestDeposedLeaderNamesNoEndOfTheFeed(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 1000)
	deposed := scenario.GetLeader(0)
	readEnd := protocol.Request{Operation: protocol.OperationReadEvents, Query: &protocol.Query{Position: protocol.EndPosition}}
	scenario.Pause(deposed)
	scenario.RunFor(2 * time.Second)
	successor := scenario.GetLeader(0)
	grant := scenario.submitOnce(successor, makeGrant(scenario.MakeHomedID(0), 1))
	scenario.require(grant.Response.Code == protocol.CodeOK, "%v, expected a grant", grant)
	expected := scenario.submitOnce(successor, readEnd).Response.Report.Events.NextPosition
	scenario.Partition(initialVoters[deposed : deposed+1])
	read := scenario.Submit(deposed, readEnd, nil)
	scenario.Resume(deposed)
	scenario.WaitForResponses(read)
	if response := read.Response; response.Code == protocol.CodeOK {
		scenario.require(response.Report.Events.NextPosition >= expected, "end=%d, expected at least %d", response.Report.Events.NextPosition, expected)
	}
}

// The return to the sold-out pool waits for the other site's lease, while that to the other pool is immediate.
func TestExportShowsNoPartlyReturnedCart(t *testing.T) {
	t.Parallel()
	const roundTrip = 80 * time.Millisecond
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip}, 2)
	scenario.createPoolAt(0, "parking", 1000)
	cancel := protocol.Request{Operation: protocol.OperationCancel, ID: scenario.MakeHomedID(0)}
	scenario.expectCode(protocol.CodeOK, 0, makeCart(cancel.ID, 0, 2, "parking", showPool))
	for siteIndex := range 2 {
		scenario.expectCode(protocol.CodeSoldOut, siteIndex, makeGrant(scenario.MakeID(siteIndex), 1))
	}
	pending := scenario.Submit(scenario.GetLeader(0), cancel, nil)
	scenario.RunFor(roundTrip / 4)
	scenario.require(!pending.IsFinal(), "%v, expected it to wait", pending)
	export := scenario.submitOnce(scenario.GetLeader(0), protocol.Request{Operation: protocol.OperationListGrants, Pool: showPool, Query: &protocol.Query{}})
	scenario.require(export.Response.Code == protocol.CodeOK && len(export.Response.Report.Grants) == 1, "%v, expected one grant", export)
	grant := export.Response.Report.Grants[0]
	for _, item := range grant.Cart.Items {
		scenario.require(item.Remaining == grant.Cart.Items[0].Remaining, "the export has items=%+v", grant.Cart.Items)
	}
}
