package check

import (
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

func TestAttemptThatGotPoolClosedHasNoEffect(t *testing.T) {
	lateGrant := makeGrant("late", 9, 0)
	requireViolations(t, makeCheckoutFixture, []plantedDefect{
		{SaleWindow, "each got 423", deleteCalls("cart")},
		// The pool had too few units only while the first attempt was in progress.
		{TrueSoldOut, "unallocated>=10", combineMutations(insertCall(32, lateGrant, 423, closedBody),
			insertCall(58, makeRequest(record.Cancel, "cart"), 200, formatCart("released", 0, "")), insertCall(60, lateGrant, 409, soldOutBody))},
	})
	requireViolations(t, makeTourFixture, []plantedDefect{{OrderHistory, "id=order", deleteCalls("exchange", "replay")}})
}

func TestAttemptThatGotPoolClosedCanTakeEffectBeforeAnUpgrade(t *testing.T) {
	calls := makeTourFixture()
	deleteCalls("exchange", "replay")(calls)
	if report := calls.verifyRecord(testOptions, record.Event{Kind: record.Upgrade, End: convertSeconds(7)}); len(report.Violations[OrderHistory]) > 0 {
		t.Fatal(report)
	}
}
