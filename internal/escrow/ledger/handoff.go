package ledger

import (
	"encoding/binary"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The steps of spec/handoff.md.

// LoadedHandoff is a handoff that an earlier leader began.
type LoadedHandoff struct {
	GrantID string
	Row     HandoffRow
}

// GetLoadedHandoffs returns the handoffs that were unanswered when the ledger was loaded.
func (ledger *Ledger) GetLoadedHandoffs() []LoadedHandoff { return ledger.loadedHandoffs }

// BeginHandoff saves a handoff at the grant's home shard.
func (ledger *Ledger) BeginHandoff(grantID string, row *HandoffRow) {
	ledger.store.PutRow(handoffRowPrefix+grantID, ledger.encode(row))
}

// EndHandoff forgets a handoff that has been answered.
func (ledger *Ledger) EndHandoff(grantID string) { ledger.store.DeleteRow(handoffRowPrefix + grantID) }

// RetainUnits undoes the effect of Release on the counters, for units that a handoff's target has
// already freed. Both calls must be in one batch.
func (pool *Pool) RetainUnits(units int64) {
	pool.addFree(-units)
	pool.editRow().Allocated += units
}

// GetHandoffKey returns the name of a handoff at its target. It cannot be a client's id.
func GetHandoffKey(home topology.ShardID, id uint64) string {
	return handoffRecordPrefix + encodePeer(home) + string(binary.BigEndian.AppendUint64(nil, id))
}

// GetHandoffDecision returns what this shard decided as the target of a handoff.
func (ledger *Ledger) GetHandoffDecision(key string) (isApplied, found bool, err error) {
	value, found, err := ledger.store.GetRecord(key)
	if found {
		isApplied, _, err = msgp.ReadBoolBytes(value)
	}
	return isApplied, found, err
}

// ApplyHandoff frees units that were granted at the home shard, for an undecided handoff.
func (pool *Pool) ApplyHandoff(key string, units int64) {
	pool.addFree(units)
	pool.editRow().Allocated -= units
	pool.ledger.store.PutRecord(key, msgp.AppendBool(nil, true))
}

// RejectHandoff ensures that an undecided handoff is never applied.
func (ledger *Ledger) RejectHandoff(key string) {
	ledger.store.PutRecord(key, msgp.AppendBool(nil, false))
}

// SetLender saves a hint for the releases that this shard's count cannot cover.
func (pool *Pool) SetLender(lender topology.ShardID) { pool.editRow().Lender = uint32(lender) + 1 }

// GetLender returns the last argument of SetLender.
func (pool *Pool) GetLender() (lender topology.ShardID, found bool) {
	return topology.ShardID(pool.row.Lender - 1), pool.row.Lender != 0
}
