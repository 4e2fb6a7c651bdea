package ledger

import "github.com/escrowd/escrowd/internal/storage/rowtable"

// holdSweep finds the holds of deleted pools, whose rows otherwise stay until they are due. It is not saved, so each term may repeat it.
type holdSweep struct {
	// remaining is nil unless a sweep is in progress.
	remaining *rowtable.Index
	// isCurrent is set if a sweep has begun since the last deletion of a pool with holds.
	isCurrent bool
}

// StartHoldSweep does nothing if a sweep is in progress, or could find nothing new.
func (ledger *Ledger) StartHoldSweep() {
	if ledger.sweep.remaining == nil && !ledger.sweep.isCurrent {
		ledger.sweep = holdSweep{remaining: new(ledger.holds.Clone()), isCurrent: true}
	}
}

// IsSweepingHolds reports whether SweepHolds has work.
func (ledger *Ledger) IsSweepingHolds() bool { return ledger.sweep.remaining != nil }

// SweepHolds reads up to holdCount holds, and removes those of deleted pools.
func (ledger *Ledger) SweepHolds(holdCount int) error {
	for ; holdCount > 0 && ledger.IsSweepingHolds(); holdCount-- {
		entry, found := ledger.sweep.remaining.PopFirst()
		if !found {
			ledger.sweep.remaining = nil
			ledger.StartHoldSweep() // A pool may have been deleted meanwhile.
			break
		}
		id := entry.Key[len(holdRowPrefix):]
		record, _, err := ledger.GetRecord(id)
		if err != nil {
			return err
		}
		if ledger.GetPool(record.Pool).IsDeleted() {
			ledger.RemoveHold(id, &record)
		}
	}
	return nil
}
