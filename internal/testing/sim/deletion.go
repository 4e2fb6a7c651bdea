package sim

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/tools/history"
)

// compactionTimeout allows for the interval between two compactions of a replica.
const compactionTimeout = 30 * time.Second

// startPoolChurn deletes pools while they sell, and creates others, so that compactions meet every fault.
func (workload *workload) startPoolChurn() {
	workload.scheduleArrivals(drawLogUniform(workload.random, 700*time.Millisecond, 4*time.Second), workload.endAt, func() {
		workload.deletePool(drawElement(workload.random, workload.pools))
		workload.deletePool(drawElement(workload.random, workload.pools))
		workload.createPool()
	})
}

// waitForCompaction checks that every replica drops the records of the deleted pools.
func (simulator *Simulator) waitForCompaction() {
	simulator.pollUntil("every replica is compacted", compactionTimeout, func() bool {
		for _, node := range simulator.nodes {
			if node.process != nil && node.process.engine.GetReplicaManager().MeasureStorage().PendingCompactions > 0 {
				return false
			}
		}
		return true
	})
}

// mayHaveForgotten reports whether an id can have lost its outcome, by the time end, to the deletion of its pools.
func (simulator *Simulator) mayHaveForgotten(id string, end time.Duration) bool {
	pools := simulator.recorder.poolsByID[id]
	deleted := slices.DeleteFunc(slices.Clone(pools), func(pool string) bool {
		deletedAt, found := simulator.committed.getPool(pool).deletedAt[simulator.getHome(id)]
		return !found || deletedAt > end
	})
	return len(deleted) > 0 && (simulator.recorder.carts[id] == nil || len(deleted) == len(pools))
}

// isUseOfForgottenID reports whether a response may describe a later use of an id than its first. A grant's own decision
// is never excused, since a deleted pool must decide nothing.
func (simulator *Simulator) isUseOfForgottenID(call *Call) bool {
	code := call.Response.Code
	return (!isClaim(&call.Request) || code == protocol.CodeCancelled || code == protocol.CodeIDConflict) && simulator.mayHaveForgotten(call.Request.ID, call.End)
}

// appendReusedIDCall treats an id that may have had an outcome in each of several pools as one id per pool.
func (simulator *Simulator) appendReusedIDCall(calls []history.Call, call *Call) []history.Call {
	converted, id := simulator.convertCall(call), call.Request.ID
	if !isClaim(&call.Request) || converted.Result == history.ResultIDConflict || converted.Result == history.ResultCancelled {
		converted.Result, converted.Released = history.ResultUnavailable, 0
	}
	for _, pool := range simulator.recorder.poolsByID[id] {
		if converted.ID = uint64(simulator.recorder.getNumber(id + "\x00" + pool)); !isClaim(&call.Request) || call.Request.Pool == pool {
			calls = append(calls, converted)
		}
	}
	return calls
}
