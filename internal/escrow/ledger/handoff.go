package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The steps of spec/handoff.md.

// LoadedHandoff is a handoff that an earlier leader began.
type LoadedHandoff struct {
	GrantID string
	Row     HandoffRow
}

// GetLoadedHandoffs returns the handoffs that had no response when the ledger was loaded, except those of carts.
func (ledger *Ledger) GetLoadedHandoffs() []LoadedHandoff { return ledger.loadedHandoffs }

// BeginHandoff saves a handoff at the home shard of a grant of one pool.
func (ledger *Ledger) BeginHandoff(grantID string, row *HandoffRow) {
	ledger.store.PutRow(handoffRowPrefix+grantID, ledger.encode(row))
}

// BeginItemHandoff is BeginHandoff for an item of a cart. It must follow BeginCartRelease.
func (ledger *Ledger) BeginItemHandoff(grantID string, record *Record, row *HandoffRow) {
	release, itemIndex := ledger.editCartRelease(grantID), record.findItemIndex(row.Pool)
	release.Handoffs = slices.DeleteFunc(release.Handoffs, func(handoff ItemHandoff) bool { return handoff.ItemIndex == itemIndex })
	release.Handoffs = append(release.Handoffs, ItemHandoff{
		ID: row.ID, Target: row.Target, ItemIndex: itemIndex, Units: row.Units, PreviousID: row.PreviousID, PreviousTarget: row.PreviousTarget,
	})
}

// FindHandoff returns the handoff of record's item of pool, without the request's fields, or nil.
func (row *CartReleaseRow) FindHandoff(record *Record, pool string) *HandoffRow {
	for _, handoff := range row.Handoffs {
		if handoff.ItemIndex == record.findItemIndex(pool) {
			return &HandoffRow{ID: handoff.ID, Target: handoff.Target, Pool: pool, Units: handoff.Units, PreviousID: handoff.PreviousID, PreviousTarget: handoff.PreviousTarget}
		}
	}
	return nil
}

// EndHandoff forgets a handoff of either kind that has its response.
func (ledger *Ledger) EndHandoff(grantID string, row *HandoffRow) {
	if release := ledger.editCartRelease(grantID); release != nil {
		release.Handoffs = slices.DeleteFunc(release.Handoffs, func(handoff ItemHandoff) bool { return handoff.ID == row.ID })
	} else {
		ledger.store.DeleteRow(handoffRowPrefix + grantID)
	}
}

// RestoreCounters undoes the effect of Release on the counters, for units that a handoff's target has
// already freed. Both calls must be in one batch.
func (pool *Pool) RestoreCounters(units int64) {
	if !pool.row.IsPurged {
		pool.addFree(-units)
		pool.editRow().Allocated += units
	}
}

// GetHandoffKey returns the name of a handoff at its target. It cannot be a client's id.
func GetHandoffKey(home topology.ShardID, id uint64) string {
	return handoffRecordPrefix + encodePeer(home) + string(binary.BigEndian.AppendUint64(nil, id))
}

// GetHandoffDecision returns what this shard decided as the target of a handoff.
func (ledger *Ledger) GetHandoffDecision(key string) (isApplied, found bool, err error) {
	value, found, err := ledger.getRecordBody(key)
	if found {
		isApplied, _, err = msgp.ReadBoolBytes(value)
	}
	return isApplied, found, err
}

// ApplyHandoff releases units that were granted at the home shard, for an undecided handoff.
func (pool *Pool) ApplyHandoff(key string, units int64, isCountOnly bool) {
	if isCountOnly {
		failpoint.Count("count_only_release_at_target")
		pool.LowerCount(units)
	} else {
		pool.freeUnits(units)
	}
	pool.ledger.putPoolRecord(key, pool.Name, msgp.AppendBool(nil, true))
}

func (pool *Pool) freeUnits(units int64) {
	pool.addFree(units)
	pool.editRow().Allocated -= units
}

// LowerCount applies a count-only release: no sold-out proof counts its units any more, but it creates no rights.
func (pool *Pool) LowerCount(units int64) {
	if !failpoint.IsEnabled("detached_units_stay_counted") {
		pool.editRow().CountOffset -= units
	}
}

// IsCountOnly reports whether the handoff follows an unanswered one.
func (row *HandoffRow) IsCountOnly() bool { return row.PreviousID != 0 }

// GetPrevious returns the unanswered handoff that a count-only one follows.
func (row *HandoffRow) GetPrevious() *HandoffRow {
	previous := *row
	previous.ID, previous.Target, previous.PreviousID, previous.PreviousTarget = row.PreviousID, row.PreviousTarget, 0, 0
	return &previous
}

// IsDetached reports whether the handoff's release has completed.
func (row *HandoffRow) IsDetached() bool { return row.Operation == 0 }

func (row *HandoffRow) getDetachedKey() string {
	return GetHandoffKey(topology.ShardID(row.Target), row.ID)
}

// DetachHandoff saves an unanswered handoff apart from its grant. A count-only release of its units must have been applied.
func (pool *Pool) DetachHandoff(row *HandoffRow) HandoffRow {
	detached := HandoffRow{ID: row.ID, Target: row.Target, Pool: row.Pool, Units: row.Units}
	pool.editRow().DetachedCount++
	pool.ledger.BeginHandoff(detached.getDetachedKey(), &detached)
	return detached
}

// SettleHandoff ends a detached handoff. The units are freed here unless its target has applied it. Either lowers a count
// for the second time, so the count-only release is undone.
func (pool *Pool) SettleHandoff(detached *HandoffRow, isApplied bool) {
	if !isApplied || failpoint.IsEnabled("settlement_frees_units_twice") {
		pool.freeUnits(detached.Units)
	}
	row := pool.editRow()
	row.CountOffset += detached.Units
	row.SettledCount++
	pool.ledger.DeleteDetachedHandoff(detached)
}

// DeleteDetachedHandoff forgets a detached handoff that is settled, or whose pool is deleted.
func (ledger *Ledger) DeleteDetachedHandoff(detached *HandoffRow) {
	ledger.store.DeleteRow(handoffRowPrefix + detached.getDetachedKey())
}

// RejectHandoff ensures that an undecided handoff is never applied.
func (ledger *Ledger) RejectHandoff(key, pool string) {
	ledger.putPoolRecord(key, pool, msgp.AppendBool(nil, false))
}

// SetLender saves a hint for the releases that this shard's count cannot cover.
func (pool *Pool) SetLender(lender topology.ShardID) { pool.editRow().Lender = uint32(lender) + 1 }

// GetLender returns the last argument of SetLender.
func (pool *Pool) GetLender() (lender topology.ShardID, found bool) {
	return topology.ShardID(pool.row.Lender - 1), pool.row.Lender != 0
}
