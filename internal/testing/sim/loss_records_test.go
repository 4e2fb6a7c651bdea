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
