package allocator

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// scanBuyers is the linear form of buyerIndex.takeBuyers.
func scanBuyers(waiters []*call, minUnits, maxUnits int64) (selected []*call) {
	var sum int64
	for _, waiter := range waiters {
		if units := waiter.getUnits(); sum+units <= maxUnits {
			if selected, sum = append(selected, waiter), sum+units; sum >= minUnits {
				return selected
			}
		}
	}
	for _, waiter := range waiters {
		if units := waiter.getUnits(); minUnits <= units && units <= maxUnits {
			return []*call{waiter}
		}
	}
	return nil
}

func TestBuyerIndexEqualsLinearScan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var waiters []*call
		for range rapid.IntRange(0, 70).Draw(t, "waiterCount") {
			waiters = append(waiters, &call{isParked: true, request: protocol.Request{
				Operation: rapid.SampledFrom([]protocol.Operation{protocol.OperationGrant, protocol.OperationAdjust, protocol.OperationDeletePool}).Draw(t, "operation"),
				Quantity:  rapid.Int64Range(1, 12).Draw(t, "quantity"),
			}})
		}
		index := newBuyerIndex(waiters)
		waiters = slices.DeleteFunc(waiters, func(waiter *call) bool { return waiter.request.Operation != protocol.OperationGrant })
		for range 30 {
			maxUnits := rapid.Int64Range(1, 30).Draw(t, "maxUnits")
			minUnits := maxUnits - rapid.Int64Range(0, 4).Draw(t, "width")
			var actual []*call
			for _, buyer := range index.takeBuyers(minUnits, maxUnits) {
				actual = append(actual, buyer.call)
			}
			if expected := scanBuyers(waiters, minUnits, maxUnits); !slices.Equal(actual, expected) {
				t.Fatalf("minUnits=%d maxUnits=%d: buyers=%v, expected %v", minUnits, maxUnits, actual, expected)
			}
			waiters = slices.DeleteFunc(waiters, func(waiter *call) bool { return slices.Contains(actual, waiter) })
		}
	})
}
