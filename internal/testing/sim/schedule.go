package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const presaleChannel = "fans"

// convertToSchedule makes a presale, a pause and a general sale.
func (workload *workload) convertToSchedule(request *protocol.Request) {
	nowMillis := (wallEpoch + workload.simulator.now).Milliseconds()
	request.Operation, request.Query.Windows = protocol.OperationSchedulePool, []protocol.Window{
		{Channel: presaleChannel, ClosesAtMillis: nowMillis + 1000}, {OpensAtMillis: nowMillis + 1500},
	}
}

// checkSchedules compares each grant request with the schedule that was the only possible one from its id's first call to its response.
func (simulator *Simulator) checkSchedules() {
	saleCalls := map[string][]*Call{}
	for _, call := range simulator.recorder.calls {
		if operation := call.Request.Operation; operation.IsSaleCall() && operation != protocol.OperationPlacePool {
			saleCalls[call.Request.Pool] = append(saleCalls[call.Request.Pool], call)
		}
	}
	for _, call := range simulator.recorder.calls {
		request, code := &call.Request, call.Response.Code
		isDecided := code == protocol.CodeOK || code == protocol.CodeSoldOut
		if request.Operation != protocol.OperationGrant || !isDecided && code != protocol.CodePoolClosed || call.Response.Replayed || simulator.isUnverified(call) {
			continue
		}
		start := simulator.recorder.firstCalls[request.ID].Start
		for _, item := range request.ListItems() {
			schedule := findOnlySchedule(saleCalls[item.Pool], start, call.End)
			isDecisive := code == protocol.CodeOK && !request.IsChoice() || item.Pool == call.Response.Grant.Pool || call.Response.Grant.Pool == "" && request.Cart == nil
			if schedule == nil || !isDecisive {
				continue
			}
			simulator.statistics["check: grant under a schedule"]++
			startMillis, endMillis := (wallEpoch + start - simulator.maxWallOffset).Milliseconds(), (wallEpoch + call.End + simulator.maxWallOffset).Milliseconds()
			if windows := schedule.Request.Query.Windows; !canHaveState(windows, request.Channel, isDecided, startMillis, endMillis) {
				simulator.reportViolation("%v with channel=%q contradicts windows=%+v of pool=%q", call, request.Channel, windows, item.Pool)
			}
		}
	}
}

// findOnlySchedule returns a schedule that had succeeded by start, if every other id sent by end had succeeded before it was first sent.
func findOnlySchedule(calls []*Call, start, end time.Duration) *Call {
	var newest *Call
	successes := map[string]*Call{}
	for _, call := range calls {
		if call.Start > end {
			break
		}
		id := call.Request.Query.SaleCallID
		if _, found := successes[id]; !found {
			newest, successes[id] = call, nil
		}
		if successes[id] == nil && call.Response.Code == protocol.CodeOK {
			successes[id] = call
		}
	}
	var schedule *Call
	for id, success := range successes {
		switch {
		case success == nil || success.End >= start:
			return nil
		case id == newest.Request.Query.SaleCallID && success.Request.Operation == protocol.OperationSchedulePool:
			schedule = success
		case success.End >= newest.Start:
			return nil
		}
	}
	return schedule
}

func canHaveState(windows []protocol.Window, channel string, isOpen bool, startMillis, endMillis int64) bool {
	instants := []int64{startMillis}
	for _, window := range windows {
		instants = append(instants, window.OpensAtMillis, window.ClosesAtMillis)
	}
	return slices.ContainsFunc(instants, func(instant int64) bool {
		return startMillis <= instant && instant <= endMillis && isOpen == slices.ContainsFunc(windows, func(window protocol.Window) bool {
			return cmp.Or(window.Channel, channel) == channel && window.OpensAtMillis <= instant && instant < cmp.Or(window.ClosesAtMillis, math.MaxInt64)
		})
	})
}
