package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// orderWorkload sends one random call at a time. The cluster before the loss is the model of the settled one.
type orderWorkload struct {
	*scenario
	random *rand.Rand
	ids    []string
	// livePools can be deleted, unlike showPool, which is the parent of some.
	livePools, allPools []string
	lines               []disaster.RecordedCall
	// callsByID holds the acknowledged calls of each id's last use, and erasedGrants the requests of earlier uses.
	callsByID    map[string][]*Call
	erasedGrants []protocol.Request
	// hasRetries adds lines for unanswered attempts, writes that take no units, and choices over deleted pools.
	hasRetries      bool
	refusedRequests []protocol.Request
}

func checkRandomOrders(t *testing.T, seed uint64, hasRetries bool) {
	// One site loses its deletions too, and the other site of two keeps them.
	siteCount := 1 + int(seed%2)
	workload := newOrderWorkload(t, seed, siteCount)
	workload.hasRetries = hasRetries
	isCompacted := seed%8 >= 5
	if !isCompacted {
		workload.cluster.EventRetention = time.Hour
	}
	workload.sendCalls(40)
	firstLineIndex := len(workload.lines) * workload.random.IntN(2)
	workload.sendCalls(workload.random.IntN(80))
	workload.RunFor(witnessDelay)
	restoreDisks := workload.BackUpDisks(workload.ListSiteNodes(0))
	workload.dropCopyMessages(0)
	workload.sendCalls(workload.random.IntN(120))
	workload.RunFor(witnessDelay)
	orders, totals := workload.readOrders(), workload.readTotals()

	workload.network.observePacket = nil
	if siteCount == 1 {
		workload.rollBackSite(restoreDisks)
	} else {
		workload.replaceSite(0)
	}
	// Once a compaction has dropped an earlier use, its lines can be ambiguous without its grant.
	if _, err := workload.Settle(disaster.SettleOptions{Calls: workload.lines[firstLineIndex:], RefusedRequests: workload.refusedRequests, IsDryRun: true}); isCompacted && strings.Contains(fmt.Sprint(err), "is ambiguous: remove") {
		firstLineIndex = 0
	}
	workload.settleWithInterruptions(workload.lines[firstLineIndex:])
	for id, order := range workload.readOrders() {
		workload.require(reflect.DeepEqual(order, orders[id]), "id=%q has order=%s, expected %s after lines:\n%s", id, formatOrder(order), formatOrder(orders[id]), workload.formatLines(id))
	}
	workload.require(reflect.DeepEqual(workload.readTotals(), totals), "totals=%v, expected %v", workload.readTotals(), totals)
	workload.expectAcknowledgedReplays()
}

func newOrderWorkload(t *testing.T, seed uint64, siteCount int) *orderWorkload {
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: slices.Repeat([]int{3}, siteCount)}, 10_000)
	workload := &orderWorkload{scenario: scenario, random: rand.New(rand.NewPCG(seed, 1)), callsByID: map[string][]*Call{}, allPools: []string{showPool}}
	for range 8 {
		workload.ids = append(workload.ids, scenario.MakeID(0))
	}
	for range 3 {
		workload.createPool()
	}
	return workload
}

// rollBackSite returns the only site to the disks of restoreDisks, and recovers it.
func (scenario *scenario) rollBackSite(restoreDisks func()) {
	nodes := scenario.ListSiteNodes(0)
	scenario.Destroy(nodes...)
	scenario.network.faults = nil
	restoreDisks()
	scenario.startNodes(nodes)
	_, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.listSiteShards(0), IsForced: true, AcceptsLoss: true})
	scenario.require(err == nil, "recover: %v", err)
}

func (workload *orderWorkload) settleWithInterruptions(lines []disaster.RecordedCall) {
	err := errInterrupted
	for workload.loss.interruptProbability = 0.03; errors.Is(err, errInterrupted); workload.loss.interruptProbability *= 0.8 {
		_, err = workload.Settle(disaster.SettleOptions{Calls: lines, RefusedRequests: workload.refusedRequests})
	}
	for _, id := range workload.ids {
		workload.require(err == nil || !strings.Contains(err.Error(), id), "err=%v after lines:\n%s", err, workload.formatLines(id))
	}
	workload.require(err == nil, "settle: %v", err)
}

func (workload *orderWorkload) addLine(request protocol.Request, response *protocol.Response) {
	workload.lines = append(workload.lines, disaster.RecordedCall{ImportedCall: protocol.ImportedCall{Request: request, Response: response}, LineNumber: len(workload.lines) + 1})
}

func (workload *orderWorkload) createPool() {
	request := protocol.Request{Operation: protocol.OperationCreatePool, Pool: fmt.Sprint("pool-", len(workload.allPools)), Quantity: 1000}
	if drawBool(workload.random, 0.2) {
		request = makeChild(request.Pool, showPool, request.Quantity)
	}
	workload.expectCode(protocol.CodeOK, 0, request)
	workload.addLine(request, nil)
	workload.livePools, workload.allPools = append(workload.livePools, request.Pool), append(workload.allPools, request.Pool)
}

func (workload *orderWorkload) replacePool() {
	index := workload.random.IntN(len(workload.livePools))
	request := protocol.Request{Operation: protocol.OperationDeletePool, Pool: workload.livePools[index], Query: &protocol.Query{Force: true}}
	workload.expectCode(protocol.CodeOK, 0, request)
	workload.addLine(request, nil)
	workload.livePools = slices.Delete(workload.livePools, index, index+1)
	workload.createPool()
	for index, id := range workload.ids {
		isClosed := slices.ContainsFunc(workload.refusedRequests, func(request protocol.Request) bool {
			return request.ID == id && request.Operation != protocol.OperationGrant
		})
		if isClosed && workload.readOrder(id).Outcome != protocol.OutcomeGranted { // A settlement ignores the refusal that keeps it closed.
			workload.ids[index] = workload.MakeID(0)
		} else if calls := workload.callsByID[id]; len(calls) > 0 && workload.readOrder(id).Outcome == 0 {
			workload.erasedGrants, workload.callsByID[id] = append(workload.erasedGrants, calls[0].Request), nil
		}
	}
}

func (workload *orderWorkload) sendCalls(count int) {
	for range count {
		id := drawElement(workload.random, workload.ids)
		switch order := workload.readOrder(id); {
		case drawBool(workload.random, 0.06):
			workload.replacePool()
		case drawBool(workload.random, 0.05) && len(workload.erasedGrants) > 0: // A queue delivers it again, and it reaches no shard.
			workload.addLine(drawElement(workload.random, workload.erasedGrants), &protocol.Response{Code: protocol.CodeTimeout})
		case order.Outcome == 0 && workload.hasRetries && drawBool(workload.random, 0.5):
			workload.sendWithRetry(workload.drawChoice(id))
		case order.Outcome == 0:
			workload.sendWrite(workload.drawGrant(id))
		case workload.hasRetries && drawBool(workload.random, 0.2):
			workload.sendWithRetry(workload.drawIneffectiveWrite(&order))
		case workload.hasRetries && order.Remaining > 0 && drawBool(workload.random, 0.3):
			workload.sendWithRetry(drawElement(workload.random, []protocol.Request{workload.drawEdit(&order), workload.drawEdit(&order), makeRelease(id, "", 0)}))
		case order.Remaining > 0 && drawBool(workload.random, 0.1):
			workload.addLine(workload.drawAddition(id), &protocol.Response{Code: protocol.CodeTimeout})
		case order.Remaining > 0:
			workload.sendWrite(workload.drawEdit(&order))
		}
	}
}

// sendWrite loses the response of some writes, which a later response then proves.
func (workload *orderWorkload) sendWrite(request protocol.Request) {
	call := workload.Execute(0, request)
	workload.require(call.Response.Code == protocol.CodeOK || call.Response.Code == protocol.CodeSoldOut, "%v, expected an outcome", call)
	order := workload.readOrder(request.ID)
	index := slices.IndexFunc(listOrderItems(&order), func(item protocol.Item) bool {
		return item.Remaining > 1 && (request.Operation != protocol.OperationAmend || slices.ContainsFunc(request.Cart.Items, func(added protocol.Item) bool { return added.Pool == item.Pool }))
	})
	isProvable := index >= 0 && !request.IsChoice() && request.Operation != protocol.OperationConfirm && request.Operation != protocol.OperationExtend
	// An unanswered grant and an unanswered amendment of an earlier use would be ambiguous.
	isAmbiguous := request.Operation == protocol.OperationGrant && slices.ContainsFunc(workload.lines, func(line disaster.RecordedCall) bool {
		return line.Request.ID == request.ID && line.Request.Operation == protocol.OperationAmend && line.IsUncertain() &&
			slices.ContainsFunc(line.Request.Cart.Items, func(item protocol.Item) bool { return item.Pool == listOrderItems(&order)[max(index, 0)].Pool })
	})
	if !isProvable || isAmbiguous || !drawBool(workload.random, 0.2) {
		workload.addLine(request, new(call.Response))
		workload.callsByID[request.ID] = append(workload.callsByID[request.ID], call)
		return
	}
	workload.addLine(request, &protocol.Response{Code: protocol.CodeTimeout})
	if request.Operation == protocol.OperationGrant {
		workload.callsByID[request.ID] = []*Call{{Request: request}}
	}
	proof := protocol.Request{Operation: protocol.OperationRelease, ID: request.ID, ReleaseID: workload.makeCallID(), Pool: listOrderItems(&order)[index].Pool, Quantity: 1}
	call = workload.expectCode(protocol.CodeOK, 0, proof)
	workload.addLine(proof, new(call.Response))
	workload.callsByID[request.ID] = append(workload.callsByID[request.ID], call)
}

// sendWithRetry can list an unanswered attempt before the final response, and after it.
func (workload *orderWorkload) sendWithRetry(request protocol.Request) {
	addAttempt := func(probability float64) {
		if drawBool(workload.random, probability) {
			workload.addLine(request, &protocol.Response{Code: protocol.CodeTimeout})
		}
	}
	addAttempt(0.6)
	call := workload.Execute(0, request)
	workload.require(call.IsFinal(), "%v, expected a final response", call)
	if call.Response.Code == protocol.CodeOK || call.Response.Code == protocol.CodeSoldOut {
		workload.addLine(request, new(call.Response))
		workload.callsByID[request.ID] = append(workload.callsByID[request.ID], call)
	} else {
		workload.refusedRequests = append(workload.refusedRequests, request)
	}
	addAttempt(0.3)
}

// drawChoice has one live option, and can have deleted ones.
func (workload *orderWorkload) drawChoice(id string) protocol.Request {
	pools := slices.DeleteFunc(slices.Clone(workload.allPools[1:]), func(pool string) bool { return slices.Contains(workload.livePools, pool) })
	pools = append(pools[max(0, len(pools)-3):], drawElement(workload.random, workload.livePools))
	workload.random.Shuffle(len(pools), func(left, right int) { pools[left], pools[right] = pools[right], pools[left] })
	quantity := drawElement(workload.random, []int64{2, 3, 4, 5000})
	return makeChoice(id, quantity, quantity, pools...)
}

// drawIneffectiveWrite returns a request that changes no units now. Most of them would after an addition.
func (workload *orderWorkload) drawIneffectiveWrite(order *protocol.Grant) protocol.Request {
	id, callID := order.ID, fmt.Sprint(workload.makeCallID(), "-", len(workload.refusedRequests))
	requests := []protocol.Request{makePoolGrant(id, drawElement(workload.random, workload.livePools), 9+int64(len(workload.lines)))}
	if order.Remaining == 0 {
		return drawElement(workload.random, append(requests, makeRelease(id, callID, 0)))
	}
	item := drawElement(workload.random, listOrderItems(order))
	release := protocol.Request{Operation: protocol.OperationRelease, ID: id, ReleaseID: callID, Pool: item.Pool}
	if item.Remaining == 0 {
		return release
	}
	release.Quantity = item.Remaining + 1
	return drawElement(workload.random, append(requests, release, makeAmendment(id, callID, map[string]int64{item.Pool: -release.Quantity})))
}

func (workload *orderWorkload) makeCallID() string { return fmt.Sprint("call-", len(workload.lines)) }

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

// drawAddition has a quantity that no other line of the id has, so the responses show whether it took effect.
func (workload *orderWorkload) drawAddition(id string) protocol.Request {
	return makeAmendment(id, workload.makeCallID(), map[string]int64{drawElement(workload.random, workload.livePools): 100 + int64(len(workload.lines))})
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

// readOrder omits the expiry, which is unknown if the grant's response was lost.
func (workload *orderWorkload) readOrder(id string) protocol.Grant {
	order := workload.Execute(0, protocol.Request{Operation: protocol.OperationGetGrant, ID: id}).Response.Grant
	order.ExpiresAtMillis = 0
	return order
}

func (workload *orderWorkload) readOrders() map[string]protocol.Grant {
	orders := map[string]protocol.Grant{}
	for _, id := range workload.ids {
		orders[id] = workload.readOrder(id)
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

func (workload *orderWorkload) expectAcknowledgedReplays() {
	for _, id := range workload.ids {
		for _, original := range workload.callsByID[id] {
			if original.Response.Code == 0 {
				continue
			}
			replay, expected := workload.expectCode(original.Response.Code, 0, original.Request).Response, original.Response
			if workload.callsByID[id][0].Response.Code == 0 {
				replay.Grant.ExpiresAtMillis = expected.Grant.ExpiresAtMillis
			}
			workload.require(replay.Replayed && replay.Released == expected.Released && reflect.DeepEqual(replay.Grant, expected.Grant),
				"%v is replayed as order=%s, expected %s after lines:\n%s", original, formatOrder(replay.Grant), formatOrder(expected.Grant), workload.formatLines(id))
		}
	}
}

func formatOrder(order protocol.Grant) string {
	return fmt.Sprintf("{outcome=%d state=%d expiry=%d channel=%q items=%v}", order.Outcome, order.State, order.ExpiresAtMillis, order.Channel, listOrderItems(&order))
}

func (workload *orderWorkload) formatLines(id string) string {
	var text strings.Builder
	for _, line := range workload.lines {
		if request := &line.Request; request.ID == id {
			fmt.Fprintf(&text, "%d: operation=%d id=%q items=%v code=%d released=%d %s\n", line.LineNumber, request.Operation, request.ReleaseID, request.ListItems(),
				line.Response.Code, line.Response.Released, formatOrder(line.Response.Grant))
		} else if request.Operation == protocol.OperationDeletePool {
			fmt.Fprintf(&text, "%d: delete pool=%q\n", line.LineNumber, request.Pool)
		}
	}
	return text.String()
}
