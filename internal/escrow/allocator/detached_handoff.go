package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// The home shard's part of "An unreachable target" in spec/handoff.md.

// detachedHandoff has outlasted its release. Its response decides only which shard frees the units.
type detachedHandoff struct {
	row   ledger.HandoffRow
	timer retry.Timer
}

// isCountOnly reports whether the decrement must free no units, because an unanswered handoff may have.
func (decrement *decrement) isCountOnly() bool {
	return decrement.handoff != nil || decrement.foreign != nil && decrement.foreign.request.IsCountOnly
}

// rerouteHandoffs routes a release again for as long as its handoff's target is cut off.
func (releaser *releaser) rerouteHandoffs(pool *pool) {
	for _, current := range pool.decrements {
		switch row := current.handoff; {
		case row == nil || row.IsCountOnly():
		case !releaser.isCutOff(pool, topology.ShardID(row.Target)):
			current.stage = stageHandedOff
		case current.stage == stageHandedOff:
			current.stage = stageSearching
		}
	}
}

// repeatDetachedHandoffs returns the next deadline, so it must follow the steps that detach a handoff.
func (releaser *releaser) repeatDetachedHandoffs(pool *pool) time.Duration {
	if len(pool.detachedHandoffs) == 0 {
		return deadline.Never
	}
	for _, detached := range pool.detachedHandoffs {
		releaser.repeatHandoff(pool, &detached.row, &detached.timer, protocol.Handoff{Kind: protocol.HandoffCancel})
	}
	return retry.GetNextTick(releaser.now.Monotonic)
}

// isCutOff reports whether target and its site's broker are unreachable. Beside a serving broker, a stopped member
// usually prevents no sold_out, whereas a detached handoff would.
func (releaser *releaser) isCutOff(pool *pool, target topology.ShardID) bool {
	if target == ledger.UnknownPeer {
		return true
	}
	if !releaser.Cluster.HasShard(target) || !releaser.outbox.IsSuspected(target) {
		return false
	}
	broker := releaser.Cluster.GetBroker(pool.name, target.GetSiteIndex())
	releaser.outbox.ProbeShard(broker)
	return !releaser.outbox.IsReachable(target) && !releaser.outbox.IsReachable(broker)
}

// applyCountOnly completes a release whose handoff stays unanswered, with this shard's own count.
func (releaser *releaser) applyCountOnly(pool *pool, current *decrement) {
	failpoint.Count("count_only_release_at_home")
	pool.account.LowerCount(current.units)
	releaser.detachHandoff(pool, current.handoff)
	releaser.finishHandedOffRelease(pool, current)
}

func (releaser *releaser) detachHandoff(pool *pool, row *ledger.HandoffRow) {
	pool.addDetachedHandoff(pool.account.DetachHandoff(row))
}

func (pool *pool) addDetachedHandoff(row ledger.HandoffRow) {
	if row.HasRetiredTarget() {
		pool.account.QuarantineHandoff(&row)
	} else {
		pool.detachedHandoffs = append(pool.detachedHandoffs, &detachedHandoff{row: row})
	}
}

func (releaser *releaser) settleDetachedHandoff(pool *pool, response *protocol.Handoff) {
	index := slices.IndexFunc(pool.detachedHandoffs, func(detached *detachedHandoff) bool { return detached.row.ID == response.ID })
	if index < 0 {
		return
	}
	pool.countHandoff(&pool.detachedHandoffs[index].row, response)
	pool.account.SettleHandoff(&pool.detachedHandoffs[index].row, response.Kind == protocol.HandoffApplied)
	pool.account.SettledAt = releaser.now.Monotonic
	pool.detachedHandoffs = slices.Delete(pool.detachedHandoffs, index, index+1)
}

// discardDetachedHandoffs follows a deletion, after which it does not matter which shard frees the units.
func (releaser *releaser) discardDetachedHandoffs(pool *pool) {
	for _, detached := range pool.detachedHandoffs {
		releaser.ledger.DeleteDetachedHandoff(&detached.row)
	}
	pool.detachedHandoffs = nil
}
