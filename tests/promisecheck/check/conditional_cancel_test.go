package check

import (
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// makeRefundedFixture repeats the refused sweep after its grant has been cancelled.
func makeRefundedFixture() fixture {
	calls := makeCheckoutFixture()
	calls.addCall("refund", 60, makeRequest(record.Cancel, "cart"), 200, formatCart("released", 0, ""))
	calls.addCall("repeated sweep", 62, makeRequest(record.CancelIfHeld, "cart"), 409, `{"code":"confirmed"}`).IsReplayed = true
	return calls
}

func TestRefusedConditionalCancelMustBeReplayed(t *testing.T) {
	requireViolations(t, makeRefundedFixture, []plantedDefect{
		{ConditionalCancel, "was not confirmed", deleteCalls("sweep")},
		{OneOutcome, "another response", insertCall(64, makeRequest(record.CancelIfHeld, "cart"), 200, formatCart("released", 0, ""))},
	})
}
