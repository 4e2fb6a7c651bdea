package allocator

import (
	"maps"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// A new leader resumes its predecessors' unfinished pools in spaced groups, which leaves the event loop to
// requests however many there are. A request or a message resumes its pool at once.
const (
	poolsPerResumption = 256
	resumptionInterval = 5 * time.Millisecond
)

func (pools *poolTable) resumePools() {
	now := pools.now.Monotonic
	if now < pools.nextResumptionAt {
		return
	}
	pools.nextResumptionAt = now + resumptionInterval
	for range poolsPerResumption {
		name, found := pools.ledger.PopUnfinishedPool()
		if !found {
			pools.nextResumptionAt = deadline.Never
			return
		}
		pools.schedulePool(name)
	}
}

// resumeReleases locks the ids of an earlier leader's handoffs and cart releases. Their callers' retries queue behind them.
func (releaser *releaser) resumeReleases() {
	if releaser.GetPhase().IsInheriting() || failpoint.IsEnabled("handoff_lost_at_failover") {
		return
	}
	for _, loaded := range releaser.ledger.GetLoadedHandoffs() {
		row, pool := &loaded.Row, releaser.pools.touchPool(loaded.Row.Pool)
		if row.IsDetached() {
			pool.addDetachedHandoff(*row)
			continue
		}
		record, found, err := releaser.ledger.GetRecord(loaded.GrantID)
		if releaser.recordError(err) {
			return
		}
		if !found { // Before format 6, a handoff outlasted the deletion of its pool.
			releaser.ledger.EndHandoff(loaded.GrantID, row)
			continue
		}
		resumed := releaser.parkResumedCall(pool, protocol.Request{Operation: row.Operation, ID: loaded.GrantID, ReleaseID: row.ReleaseID, Quantity: row.Quantity})
		releaser.addDecrement(pool, &decrement{call: resumed, units: row.Units, record: record, stage: stageHandedOff, handoff: row})
	}
	cartReleases := releaser.ledger.GetCartReleases()
	for _, id := range slices.Sorted(maps.Keys(cartReleases)) {
		record, found, err := releaser.ledger.GetRecord(id)
		if releaser.recordError(err) {
			return
		}
		if !found { // The shard halted in the batch that deleted the cart's last pool.
			releaser.ledger.EndCartRelease(id)
			continue
		}
		failpoint.Count("cart_release_resumed")
		row := cartReleases[id]
		request := row.GetRequest(id)
		pools, decrements := releaser.planItemDecrements(&request, &cartRelease{record: record, units: row.Units, hasEffect: row.ReturnedItems != 0})
		resumed := releaser.parkResumedCall(pools[0], request)
		for index, current := range decrements {
			if current.call, current.handoff = resumed, row.FindHandoff(&record, pools[index].name); current.handoff != nil {
				current.stage = stageHandedOff
			}
			releaser.addDecrement(pools[index], current)
		}
	}
}

func (releaser *releaser) parkResumedCall(pool *pool, request protocol.Request) *call {
	return releaser.calls.parkWithoutLimit(pool, &call{isInternal: true, arrivedAt: releaser.now.Monotonic, request: request})
}
