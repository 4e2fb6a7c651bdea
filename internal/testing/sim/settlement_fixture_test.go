package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// makeLine returns the line of a grant or an adjustment as it was decided. A hold has no expiry yet.
func makeLine(request protocol.Request) disaster.OrderLine {
	return makeDecisionLine(&Call{Request: request, Response: protocol.Response{Code: protocol.CodeOK, Grant: protocol.Grant{Outcome: protocol.OutcomeGranted, Version: 1}}})
}

// makeNextLine returns the line after requests, which are releases or cancels.
func makeNextLine(line disaster.OrderLine, requests ...protocol.Request) disaster.OrderLine {
	line.State, line.OperationIDs = *cloneState(&line.State), slices.Clone(line.OperationIDs)
	for _, request := range requests {
		applyReturn(&line, &request)
		addOperationID(&line, &request)
	}
	return line
}

func makeCancelledLine(id string) disaster.OrderLine {
	return disaster.OrderLine{Request: protocol.Request{Operation: protocol.OperationGrant, ID: id}, State: protocol.OrderState{Outcome: protocol.OutcomeCancelled}}
}

func makeFile(lines ...disaster.OrderLine) disaster.SettleOptions {
	lines = slices.Clone(lines)
	for index := range lines {
		lines[index].LineNumber = index + 1
	}
	return disaster.SettleOptions{Lines: disaster.Lines{Orders: lines}}
}

func makePoolFile(lines ...disaster.PoolLine) disaster.SettleOptions {
	return disaster.SettleOptions{Lines: disaster.Lines{Pools: lines}}
}

// recordWrite returns the line that its id has after a successful write.
func (scenario *scenario) recordWrite(siteIndex int, request protocol.Request) disaster.OrderLine {
	scenario.t.Helper()
	scenario.expectCode(protocol.CodeOK, siteIndex, request)
	line, _ := scenario.makeOrderLine(slices.DeleteFunc(slices.Clone(scenario.recorder.calls), func(call *Call) bool { return call.Request.ID != request.ID }), false)
	return line
}

// loseResponse returns the response of a call that the shop then takes for unanswered.
func (scenario *scenario) loseResponse(siteIndex int, request protocol.Request) protocol.Response {
	firstIndex := len(scenario.recorder.calls)
	response := scenario.Execute(siteIndex, request).Response
	for _, attempt := range scenario.recorder.calls[firstIndex:] {
		attempt.Response = protocol.Response{Code: protocol.CodeTimeout}
	}
	return response
}

// settleWithInterruptions kills the command at random calls, ever less often.
func (scenario *scenario) settleWithInterruptions(options disaster.SettleOptions, probability float64) {
	scenario.t.Helper()
	err := errInterrupted
	for scenario.loss.interruptProbability = probability; errors.Is(err, errInterrupted); scenario.loss.interruptProbability *= 0.8 {
		_, err = scenario.Settle(options)
	}
	scenario.loss.interruptProbability = 0
	scenario.require(err == nil, "settle: %v", err)
}

func makeForcedDeletion(pool string) protocol.Request {
	return protocol.Request{Operation: protocol.OperationDeletePool, Pool: pool, Query: &protocol.Query{Force: true}}
}

func (scenario *scenario) expectOrder(id string, state protocol.State, remaining int64) {
	scenario.t.Helper()
	order := scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: id}).Response.Grant
	scenario.require(order.State == state && order.Remaining == remaining, "order=%+v, expected state=%d and remaining=%d", order, state, remaining)
}

func (scenario *scenario) expectRefusedSettlement(options disaster.SettleOptions, text string) {
	scenario.t.Helper()
	_, err := scenario.Settle(options)
	scenario.require(err != nil && strings.Contains(err.Error(), text), "err=%v, expected text=%q", err, text)
}

// newFridayOrder has an order of the pool "friday", which the site's copies and a backup have.
func newFridayOrder(t *testing.T, siteCount int) (_ *scenario, id string, restoreDisks func()) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: slices.Repeat([]int{3}, siteCount)}, 90)
	scenario.cluster.EventRetention = time.Hour
	scenario.createPoolAt(0, "friday", 10)
	id = scenario.MakeID(0)
	scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(id, "friday", 2))
	scenario.RunFor(witnessDelay)
	return scenario, id, scenario.BackUpDisks(scenario.ListSiteNodes(0))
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

func restrictToOtherPools(request protocol.Request) protocol.Request {
	request.Scope = &protocol.GrantScope{PoolPrefix: "other", SharesIDs: true}
	return request
}

// countPurgedEvents reads the feed of the home of id.
func (scenario *scenario) countPurgedEvents(id, pool string) int {
	query := &protocol.Query{Shard: scenario.getHome(id), PageSize: 1000}
	events, err := scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationReadEvents, Query: query}).Response.Report.Events.DecodeEvents()
	scenario.require(err == nil, "err=%v", err)
	return len(slices.DeleteFunc(events, func(event protocol.Event) bool { return event.Type != protocol.EventPurged || event.Pool != pool }))
}

func makeCancel(id string) protocol.Request {
	return protocol.Request{Operation: protocol.OperationCancel, ID: id}
}
