package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// orderWorkload sends one call at a time to site 0.
type orderWorkload struct {
	*scenario
	random              *rand.Rand
	ids                 []string
	livePools, allPools []string
	callCount           int
	// unanswered has, by id, a write whose response was lost. The id gets no other until the settlement.
	unanswered   map[string]protocol.Request
	acknowledged []protocol.Request
}

// Each loss takes the commits from a random call on. After the settlement and the repeats of the unanswered calls, every
// order, version and counter must be as before it.
func TestSettlementRestoresRandomOrders(t *testing.T) {
	runSeeds(t, 384, func(t *testing.T, seed uint64) {
		siteCount := 1 + int(seed%2)
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: slices.Repeat([]int{3}, siteCount)}, 10_000)
		scenario.cluster.EventRetention = time.Hour
		workload := &orderWorkload{scenario: scenario, random: rand.New(rand.NewPCG(seed, 1)), allPools: []string{showPool}, unanswered: map[string]protocol.Request{}}
		for range 8 {
			workload.ids = append(workload.ids, scenario.MakeID(0))
		}
		for range 3 {
			workload.createPool()
		}
		for range 2 {
			workload.runLoss()
		}
		scenario.auditPools()
		scenario.auditFeeds()
	})
}

func (workload *orderWorkload) runLoss() {
	const callCount, firstUnansweredIndex = 50, 38
	workload.RunFor(witnessDelay)
	lostIndex, restoreDisks := workload.random.IntN(callCount), func() {}
	for index := range callCount {
		if index == lostIndex && len(workload.cluster.Sites) == 1 {
			workload.RunFor(witnessDelay)
			restoreDisks = workload.BackUpDisks(workload.ListSiteNodes(0))
		} else if index == lostIndex {
			workload.dropCopyMessages(0)
		}
		workload.sendCall(index >= firstUnansweredIndex)
	}
	orders, totals := workload.readOrders(), workload.readTotals()
	if workload.network.observePacket = nil; len(workload.cluster.Sites) == 1 {
		workload.rollBackSite(restoreDisks)
	} else if workload.replaceSite(0); drawBool(workload.random, 0.3) {
		workload.RunFor(witnessDelay)
		workload.replaceSite(0)
	}
	lines := workload.ListLines()
	lines.Orders = append(lines.Orders, lines.Orders[:len(lines.Orders)/2]...)
	workload.random.Shuffle(len(lines.Orders), reflect.Swapper(lines.Orders))
	workload.settleWithInterruptions(disaster.SettleOptions{Lines: lines}, 0.03)

	for _, id := range slices.Sorted(maps.Keys(workload.unanswered)) {
		workload.Execute(0, workload.unanswered[id])
	}
	clear(workload.unanswered)
	for _, request := range workload.acknowledged {
		if orders[request.ID].Outcome == 0 && !slices.Contains(workload.livePools, request.Pool) { // Its pools are deleted.
			continue
		}
		if call := workload.Execute(0, request); request.ReleaseID != "" || isClaim(&request) {
			workload.require(isSuccess(call) && call.Response.Replayed, "%v, expected a replay", call)
		}
	}
	for id, order := range workload.readOrders() {
		workload.require(reflect.DeepEqual(order, orders[id]), "id=%q has order=%+v items=%v, expected %+v items=%v", id, order, order.Cart, orders[id], orders[id].Cart)
	}
	workload.require(reflect.DeepEqual(workload.readTotals(), totals), "totals=%v, expected %v", workload.readTotals(), totals)
}

func (workload *orderWorkload) createPool() {
	request := protocol.Request{Operation: protocol.OperationCreatePool, Pool: fmt.Sprint("pool-", len(workload.allPools)), Quantity: 1000}
	if drawBool(workload.random, 0.4) {
		request = makeChild(request.Pool, showPool, request.Quantity)
	}
	workload.expectCode(protocol.CodeOK, 0, request)
	workload.livePools, workload.allPools = append(workload.livePools, request.Pool), append(workload.allPools, request.Pool)
}

// sendCall deletes no pool if losesResponses is set, because the repeat of a call would then have another result.
func (workload *orderWorkload) sendCall(losesResponses bool) {
	random, index := workload.random, workload.random.IntN(len(workload.ids))
	id := workload.ids[index]
	if _, isWaiting := workload.unanswered[id]; isWaiting {
		return
	}
	var request protocol.Request
	switch order := workload.readOrder(id); {
	case !losesResponses && drawBool(random, 0.06):
		index := random.IntN(len(workload.livePools))
		workload.expectCode(protocol.CodeOK, 0, makeForcedDeletion(workload.livePools[index]))
		workload.livePools = slices.Delete(workload.livePools, index, index+1)
		workload.createPool()
		return
	case drawBool(random, 0.1):
		request = makeAdjustment(workload.MakeID(0), drawElement(random, []int64{-5000, -3, 4}))
		request.Pool = drawElement(random, workload.livePools)
	case order.Remaining > 0:
		request = workload.drawEdit(&order)
	default:
		id = workload.MakeID(0)
		workload.ids[index] = id
		request = drawElement(random, []protocol.Request{workload.drawGrant(id), workload.drawGrant(id), workload.drawChoice(id)})
	}
	if losesResponses && drawBool(random, 0.4) {
		workload.loseResponse(0, request)
		workload.unanswered[request.ID] = request
	} else if isSuccess(workload.Execute(0, request)) {
		workload.acknowledged = append(workload.acknowledged, request)
	}
}

func (workload *orderWorkload) makeCallID() string {
	workload.callCount++
	return fmt.Sprint("call-", workload.callCount)
}

// readOrder is not a response that the shop has seen. It omits the expiry, which the repeat of an unanswered call moves.
func (workload *orderWorkload) readOrder(id string) protocol.Grant {
	order := workload.loseResponse(0, protocol.Request{Operation: protocol.OperationGetGrant, ID: id}).Grant
	order.ExpiresAtMillis = 0
	return order
}

func (workload *orderWorkload) readOrders() map[string]protocol.Grant {
	orders := map[string]protocol.Grant{}
	for _, calls := range workload.groupCallsByID() {
		orders[calls[0].Request.ID] = workload.readOrder(calls[0].Request.ID)
	}
	return orders
}

func (workload *orderWorkload) readTotals() map[string][3]int64 {
	totals := map[string][3]int64{}
	for _, pool := range append(slices.Clip(workload.livePools), showPool) {
		sum := workload.GetTotals(pool)
		totals[pool] = [3]int64{sum.Limit, sum.Allocated, sum.Held}
	}
	return totals
}

func listOrderItems(order *protocol.Grant) []protocol.Item {
	if order.Cart != nil {
		return order.Cart.Items
	}
	return []protocol.Item{{Pool: order.Pool, Quantity: order.Quantity, Remaining: order.Remaining}}
}

func (workload *orderWorkload) drawGrant(id string) protocol.Request {
	random, pools := workload.random, slices.Clone(workload.livePools)
	random.Shuffle(len(pools), func(left, right int) { pools[left], pools[right] = pools[right], pools[left] })
	quantity := drawElement(random, []int64{2, 3, 4, 5, 6, 7, 8, 5000})
	request := drawElement(random, []protocol.Request{
		makePoolGrant(id, pools[0], quantity), makePoolGrant(id, pools[0], quantity), makeCart(id, 0, quantity, pools[:2]...), makeChoice(id, quantity, quantity, pools[:2]...),
	})
	request.TTLMillis, request.Channel = time.Hour.Milliseconds()*random.Int64N(2), drawElement(random, []string{"", "fans"})
	return request
}

// drawChoice has one live option, and can have deleted ones.
func (workload *orderWorkload) drawChoice(id string) protocol.Request {
	pools := slices.DeleteFunc(slices.Clone(workload.allPools[1:]), func(pool string) bool { return slices.Contains(workload.livePools, pool) })
	pools = append(pools[max(0, len(pools)-3):], drawElement(workload.random, workload.livePools))
	workload.random.Shuffle(len(pools), func(left, right int) { pools[left], pools[right] = pools[right], pools[left] })
	quantity := drawElement(workload.random, []int64{2, 3, 4, 5000})
	return makeChoice(id, quantity, quantity, pools...)
}

func (workload *orderWorkload) drawEdit(order *protocol.Grant) protocol.Request {
	random, id, callID := workload.random, order.ID, workload.makeCallID()
	items := slices.DeleteFunc(slices.Clone(listOrderItems(order)), func(item protocol.Item) bool { return item.Remaining == 0 })
	item, newPool := drawElement(random, items), drawElement(random, workload.livePools)
	partialRelease := protocol.Request{Operation: protocol.OperationRelease, ID: id, ReleaseID: callID, Pool: item.Pool, Quantity: 1}
	if order.Cart == nil {
		partialRelease.Pool = ""
	}
	exchange := makeAmendment(id, callID, map[string]int64{item.Pool: -item.Remaining, newPool: 3})
	if slices.ContainsFunc(items, func(item protocol.Item) bool { return !slices.Contains(workload.livePools, item.Pool) }) {
		return drawElement(random, []protocol.Request{partialRelease, exchange}) // A confirm would be refused, which closes the id.
	}
	extension := makeExtension(id, callID, 2*time.Hour)
	if order.State != protocol.StateHeld {
		extension = partialRelease
	}
	return drawElement(random, []protocol.Request{
		partialRelease, partialRelease, partialRelease, exchange, exchange, makeAmendment(id, callID, map[string]int64{newPool: 2}),
		makeAmendment(id, callID, map[string]int64{item.Pool: -1}), extension,
		{Operation: protocol.OperationConfirm, ID: id},
		drawElement(random, []protocol.Request{
			{Operation: protocol.OperationCancel, ID: id}, makeRelease(id, "", 0), {Operation: protocol.OperationRelease, ID: id, ReleaseID: callID, Pool: item.Pool},
		}),
	})
}
