package loadgen

import (
	"slices"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

// These put the index of a cart's item, and that of a choice's pool, above every Attempt.Sequence.
const (
	itemIndexShift   = 40
	choiceIndexShift = 48
)

// reduceCart makes a response about a cart look like one about its first pool, if it has the requested items and they have
// equal units. For a refusal, it sets call.Pool to the pool that it names.
func (decoded *document) reduceCart(call *history.Call, attempt *workload.Attempt, target *Target) {
	poolCount, matchCount := 0, 0
	for pool := range attempt.RangePools {
		name := target.FormatPoolName(pool)
		if poolCount++; name == decoded.Pool {
			call.Pool = pool
		}
		if len(decoded.Items) > 0 && slices.Contains(decoded.Items, client.Item{Pool: name, Quantity: attempt.Quantity, Remaining: decoded.Items[0].Remaining}) {
			matchCount++
		}
	}
	if decoded.Pool, decoded.Released = "", decoded.Released/int64(poolCount); matchCount == poolCount && len(decoded.Items) == poolCount {
		decoded.Pool, decoded.Quantity, decoded.Remaining = target.FormatPoolName(attempt.Pool), attempt.Quantity, decoded.Items[0].Remaining
	}
}

// appendCartHistory appends the calls of one cart to converted.
func appendCartHistory(converted []history.Call, attempt *workload.Attempt, calls []history.Call) []history.Call {
	var items []history.CartItem
	for pool := range attempt.RangePools {
		items = append(items, history.CartItem{ID: attempt.Sequence | uint64(len(items))<<itemIndexShift, Pool: pool, Quantity: attempt.Quantity})
	}
	cartCalls := make([]history.CartCall, len(calls))
	for index, call := range calls {
		namesPool := call.Operation == history.OperationGrant && (call.Result == history.ResultSoldOut || call.Result == history.ResultPoolClosed) || call.Result == history.ResultPoolNotFound
		if cartCalls[index] = (history.CartCall{Call: call, NamesPool: namesPool}); call.Operation == history.OperationRead {
			cartCalls[index].RemainingByItem = slices.Repeat([]int64{call.Remaining}, len(items))
		}
	}
	return history.SplitCart(converted, items, cartCalls)
}
