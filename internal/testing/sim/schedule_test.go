package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestEndOfAWindowRejectsOnlyItsWaitingRequests(t *testing.T) {
	for channel, expected := range map[string]protocol.Code{presaleChannel: protocol.CodePoolClosed, "partner": protocol.CodeOK} {
		t.Run(channel, func(t *testing.T) {
			scenario := newCheckout(t, 30)
			closesAt := (scenario.GetTime() + 2*time.Second).Truncate(time.Millisecond)
			schedule := scenario.makeSiteSaleCall(protocol.OperationSchedulePool, "plan", 0)
			schedule.Query.Windows = []protocol.Window{{Channel: presaleChannel, ClosesAtMillis: (wallEpoch + closesAt).Milliseconds()}, {Channel: "partner"}}
			scenario.expectCode(protocol.CodeOK, 0, schedule)
			scenario.RunFor(closesAt - scenario.GetTime() - 5*time.Millisecond)
			grant := makeGrant(scenario.MakeShardID(schedule.Query.Shard), 30)
			grant.Channel = channel
			waiter := scenario.submitAtHome(grant, nil)
			scenario.WaitForResponses(waiter)
			scenario.require(waiter.Response.Code == expected && waiter.End >= closesAt, "%v, expected code=%d after closesAt=%v", waiter, expected, closesAt)
			scenario.finish()
		})
	}
}
