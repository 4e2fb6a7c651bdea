package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestRefusalBesideALostWriteMustStayARefusal(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	earlyRefusal := scenario.expectCode(protocol.CodeSoldOut, 0, makeGrant(scenario.MakeID(0), 91))
	scenario.RunFor(time.Millisecond)
	unanswered := scenario.recorder.firstCalls[scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 90)).Request.ID]
	refusal := scenario.expectCode(protocol.CodeSoldOut, 0, makeGrant(scenario.MakeID(0), 1))
	repeat := scenario.submitOnce(0, refusal.Request)
	scenario.replaceSite(0)
	unanswered.Response = protocol.Response{Code: protocol.CodeTimeout}
	scenario.markUnverifiedCalls()
	scenario.require(!scenario.isUnverified(earlyRefusal) && scenario.isUnverified(refusal), "expected an exemption only for the refusal after %v", unanswered)

	scenario.checkUnverifiedRefusals()
	scenario.require(scenario.err == nil, "err=%v, expected none", scenario.err)
	repeat.Response.Code = protocol.CodeOK
	scenario.checkUnverifiedRefusals()
	err := scenario.err
	scenario.err = nil
	scenario.require(err != nil && strings.Contains(err.Error(), "got sold_out, and also"), "err=%v, expected a violation for %v", err, repeat)
}

// The settlement's file omits a release whose units were sold again. That is an error only if the release was acknowledged.
func TestHistoryCheckPermitsUndoingOnlyAnUnansweredRelease(t *testing.T) {
	t.Parallel()
	for _, isAcknowledged := range []bool{false, true} {
		scenario, lostSite, _ := newCutOffSite(t, 1, true)
		scenario.network.faults = nil
		order, resale := makeGrant(scenario.MakeID(lostSite), 90), makeGrant(scenario.MakeID(lostSite), 90)
		scenario.expectCode(protocol.CodeOK, lostSite, order)
		scenario.RunFor(witnessDelay)
		scenario.Partition(scenario.ListSiteNodes(lostSite))
		for _, request := range []protocol.Request{makeRelease(order.ID, "", 0), makeRelease(order.ID, "second", 0), resale, makeRelease(resale.ID, "", 0)} {
			scenario.expectCode(protocol.CodeOK, lostSite, request)
			scenario.RunFor(time.Millisecond)
		}
		for _, call := range scenario.recorder.calls {
			if request := call.Request; request.ID == order.ID && request.Operation == protocol.OperationRelease && (!isAcknowledged || request.ReleaseID != "") {
				call.Response = protocol.Response{Code: protocol.CodeTimeout}
			}
		}
		scenario.replaceSite(lostSite)
		scenario.settle(makeFile(makeLine(order)))
		read := scenario.expectCode(protocol.CodeOK, lostSite, protocol.Request{Operation: protocol.OperationGetGrant, ID: order.ID})
		scenario.require(read.Response.Grant.Remaining == 90, "%v, expected remaining=90", read)
		scenario.CheckHistory()
		err := scenario.err
		scenario.err = nil
		scenario.require((err != nil) == isAcknowledged, "err=%v with isAcknowledged=%t", err, isAcknowledged)
	}
}
