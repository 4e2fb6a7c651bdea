package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestPartialExportSkipsOnlyThePartlyReturnedCart(t *testing.T) {
	t.Parallel()
	const roundTrip = 80 * time.Millisecond
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip}, 6)
	scenario.createPoolAt(0, "parking", 1000)
	ids := []string{scenario.MakeHomedID(0), scenario.MakeHomedID(0), scenario.MakeHomedID(0)}
	for _, id := range ids {
		scenario.expectCode(protocol.CodeOK, 0, makeCart(id, 0, 2, "parking", showPool))
	}
	for siteIndex := range 2 {
		scenario.expectCode(protocol.CodeSoldOut, siteIndex, makeGrant(scenario.MakeID(siteIndex), 1))
	}
	cancel := scenario.Submit(scenario.GetLeader(0), protocol.Request{Operation: protocol.OperationCancel, ID: ids[1]}, nil)
	scenario.RunFor(roundTrip / 4)
	query := &protocol.Query{SkipsUnfinishedReturns: true}
	export := scenario.submitOnce(scenario.GetLeader(0), protocol.Request{Operation: protocol.OperationListGrants, Pool: showPool, Query: query})
	scenario.require(export.Response.Code == protocol.CodeOK && !cancel.IsFinal(), "%v and %v, expected a page while the cancel waits", export, cancel)
	report := export.Response.Report
	scenario.require(len(report.Grants) == 2 && report.Grants[0].ID == ids[2] && report.Grants[1].ID == ids[0] && report.NextCursor == "",
		"got report=%+v, expected the other two carts", report)
}
