package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

func TestRefusalProvesTheUnansweredReleaseOfAnOverdueHold(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 1, false)
	hold := makeHold(scenario.MakeID(lostSite), 3, time.Second)
	release, confirm := makeRelease(hold.ID, "", 0), protocol.Request{Operation: protocol.OperationConfirm, ID: hold.ID}
	lines := []disaster.RecordedCall{scenario.recordWrite(lostSite, hold), makeUnansweredCall(scenario.recordWrite(lostSite, release).Request)}
	lines = append(lines, makeLine(confirm, new(scenario.expectCode(protocol.CodeReleased, lostSite, confirm).Response)))
	scenario.replaceSite(lostSite)
	scenario.settle(makeFile(lines...))
	repeat := scenario.expectCode(protocol.CodeOK, lostSite, release)
	scenario.require(repeat.Response.Released == 3, "%v has released=%d, expected 3", repeat, repeat.Response.Released)
	scenario.expectCode(protocol.CodeReleased, lostSite, confirm)
}

func TestRefusalProvesAnUnansweredReleaseThatAnotherScopeMayHaveSent(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 1, false)
	hold := makeHold(scenario.MakeID(lostSite), 3, time.Hour)
	release, confirm := makeRelease(hold.ID, "", 0), protocol.Request{Operation: protocol.OperationConfirm, ID: hold.ID}
	lines := []disaster.RecordedCall{scenario.recordWrite(lostSite, hold), makeUnansweredCall(scenario.recordWrite(lostSite, release).Request)}
	lines = append(lines, makeLine(confirm, new(scenario.expectCode(protocol.CodeReleased, lostSite, confirm).Response)))
	scenario.replaceSite(lostSite)
	scenario.settle(makeSharedFile(lines...))
	scenario.expectCode(protocol.CodeReleased, lostSite, confirm)
}

func TestEmptyReleaseThatIsListedBeforeItsCancelProvesNoExpiry(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 1, false)
	hold := makeHold(scenario.MakeID(lostSite), 3, time.Hour)
	holdLine, cancelLine := scenario.recordWrite(lostSite, hold), scenario.recordWrite(lostSite, makeCancel(hold.ID))
	releaseLine := scenario.recordWrite(lostSite, makeRelease(hold.ID, "", 0))
	scenario.replaceSite(lostSite)
	scenario.settle(makeFile(holdLine, releaseLine, cancelLine))
	scenario.expectCode(protocol.CodeCancelled, lostSite, protocol.Request{Operation: protocol.OperationConfirm, ID: hold.ID})
}
