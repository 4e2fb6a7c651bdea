package ledger

// The logical clock of "Freed ids" in spec/adjustments.md.

// recoveryTickShift gives each incarnation of a shard its own range of ticks.
const recoveryTickShift = 40

// StartDeletionClock accounts for the tombstones without a tick: those of a retired incarnation, and of an earlier release.
func (ledger *Ledger) StartDeletionClock(recoveryNumber uint32) {
	row := &ledger.deletions
	row.TombstoneTick = max(row.TombstoneTick, uint64(recoveryNumber)<<recoveryTickShift+row.Generation)
	row.Tick = max(row.Tick, row.TombstoneTick)
}

// GetDeletionTick returns the clock's reading.
func (ledger *Ledger) GetDeletionTick() uint64 { return ledger.deletions.Tick }

// GetTombstoneTick returns the last reading at which an id may have been freed.
func (ledger *Ledger) GetTombstoneTick() uint64 { return ledger.deletions.TombstoneTick }

// AdvanceDeletionClock returns a reading that no router has yet.
func (ledger *Ledger) AdvanceDeletionClock() uint64 {
	ledger.deletions.Tick++
	ledger.putDeletionRow()
	return ledger.deletions.Tick
}

func (ledger *Ledger) tickForTombstone() {
	ledger.deletions.TombstoneTick = ledger.deletions.Tick + 1
	ledger.AdvanceDeletionClock()
}
