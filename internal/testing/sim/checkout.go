package sim

import (
	"maps"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/tools/history"
)

// addItems makes some grant requests carts, with up to three more pools.
func (workload *workload) addItems(request *protocol.Request) {
	random := workload.random
	if request.Operation != protocol.OperationGrant || !drawBool(random, workload.plan.cartProbability) {
		return
	}
	items := request.ListItems()
	for range drawUniform(random, 1, 3) {
		items = append(items, protocol.Item{Pool: drawElement(random, workload.pools), Quantity: drawUniform[int64](random, 1, 2)})
	}
	slices.SortStableFunc(items, func(left, right protocol.Item) int { return strings.Compare(left.Pool, right.Pool) })
	items = slices.CompactFunc(items, func(left, right protocol.Item) bool { return left.Pool == right.Pool })
	request.Quantity, request.Cart = 0, &protocol.Cart{Items: items}
}

// sendExtension draws from few ids and TTLs, so that replays and conflicts occur.
func (workload *workload) sendExtension() {
	workload.sendRequest(workload.simulator.drawSite(), protocol.Request{
		Operation: protocol.OperationExtend, ID: workload.drawClaim(false).ID, ReleaseID: drawElement(workload.random, []string{"a", "b", "c"}),
		TTLMillis: drawElement(workload.random, []int64{300, maxTTLMillis}),
	}, nil)
}

func (workload *workload) sendConditionalCancel() {
	workload.sendRequest(workload.simulator.drawSite(), protocol.Request{Operation: protocol.OperationCancel, ID: workload.drawClaim(false).ID, IfHeld: true}, nil)
}

// appendCartHistory appends the calls on the ids of carts to converted.
func (simulator *Simulator) appendCartHistory(converted []history.Call) []history.Call {
	recorder, callsByID := &simulator.recorder, map[string][]history.CartCall{}
	for _, call := range recorder.calls {
		if id := call.Request.ID; recorder.carts[id] != nil {
			callsByID[id] = append(callsByID[id], simulator.convertCartCall(call))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(callsByID)) {
		var items []history.CartItem
		for _, item := range recorder.carts[id].Items {
			items = append(items, history.CartItem{ID: uint64(recorder.getNumber(id + "\x00" + item.Pool)), Pool: recorder.getNumber(item.Pool), Quantity: item.Quantity})
		}
		simulator.traceEvent("history of cart id=%q has items=%+v", id, items)
		converted = history.SplitCart(converted, items, callsByID[id])
	}
	return converted
}

func (simulator *Simulator) convertCartCall(call *Call) history.CartCall {
	converted, pool := history.CartCall{Call: simulator.convertCall(call)}, ""
	switch operation := call.Request.Operation; {
	case operation == protocol.OperationRelease:
		pool = call.Request.Pool
	case converted.Result == history.ResultSoldOut || converted.Result == history.ResultPoolNotFound || converted.Result == history.ResultPoolClosed:
		pool = call.Response.Grant.Pool
	case operation == protocol.OperationGetGrant && call.Response.Grant.Cart != nil:
		for _, item := range call.Response.Grant.Cart.Items {
			converted.RemainingByItem = append(converted.RemainingByItem, item.Remaining)
		}
	}
	converted.Pool, converted.NamesPool = simulator.recorder.getNumber(pool), pool != ""
	return converted
}

// getRefusedItem returns the item that a sold_out names. Its quantity is 0 if the request has no such item.
func (call *Call) getRefusedItem() protocol.Item {
	for _, item := range call.Request.ListItems() {
		if call.Request.Cart == nil || item.Pool == call.Response.Grant.Pool {
			return item
		}
	}
	return protocol.Item{}
}
