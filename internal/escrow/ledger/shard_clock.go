package ledger

import (
	"time"

	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// The steps of spec/expiry.md.

// initialShardTime follows every Unix time in the hold rows of earlier formats, so a leader looks at those first.
const initialShardTime = 1 << 42 * time.Millisecond

// driftDivisor bounds the difference between the rates of two monotonic clocks to 1/16, as for leases.
const driftDivisor = 16

// ShardClock is one process's lower bound of a shard's time. The zero value has observed nothing.
type ShardClock struct {
	encodedRow string
	row        ClockRow
	observedAt time.Duration
	// offset is the shard time less the process's monotonic time.
	offset time.Duration
}

// ObserveRows takes a replica's committed rows. The monotonic time now must have been read after their entries arrived.
func (clock *ShardClock) ObserveRows(now time.Duration, rows *rowtable.Table) {
	encodedRow, _ := rows.Get(clockRowPrefix)
	if encodedRow == clock.encodedRow {
		return
	}
	var row ClockRow
	_, _ = row.UnmarshalMsg([]byte(encodedRow)) // A leader reports a malformed row when it loads the ledger.
	// A clock that is faster than the leader's would otherwise gain on it for the whole term.
	clock.offset -= (now - clock.observedAt) / driftDivisor
	// Of one leader's readings, the least delayed is the best. The next leader's time may be behind them all.
	if row.Term != clock.row.Term || row.TermStartedAt != clock.row.TermStartedAt || row.Time-now > clock.offset {
		clock.offset = row.Time - now
	}
	clock.encodedRow, clock.row, clock.observedAt = encodedRow, row, now
}

// GetTime returns the shard time at the monotonic time now. It stands still until a leader has saved it.
func (clock *ShardClock) GetTime(now time.Duration) time.Duration {
	if clock.encodedRow == "" {
		return initialShardTime
	}
	return now + clock.offset
}

// SetClock sets the reading that Flush saves. Each batch that gives a hold a deadline includes one.
func (ledger *Ledger) SetClock(reading ClockRow) {
	reading.ClosedRefusalCount = ledger.clock.ClosedRefusalCount
	ledger.clock = reading
}

// GetClosedRefusalCount returns the last result of CountClosedRefusal, in any term.
func (ledger *Ledger) GetClosedRefusalCount() uint64 { return ledger.clock.ClosedRefusalCount }

// CountClosedRefusal returns the number of a new response with protocol.CodePoolClosed.
func (ledger *Ledger) CountClosedRefusal() uint64 {
	ledger.clock.ClosedRefusalCount++
	ledger.SaveClock()
	return ledger.clock.ClosedRefusalCount
}

// SaveClock makes the next Flush save the reading.
func (ledger *Ledger) SaveClock() { ledger.isClockDirty = true }

func (ledger *Ledger) flushClock() {
	if ledger.isClockDirty {
		ledger.store.PutRow(clockRowPrefix, ledger.encode(&ledger.clock))
		ledger.isClockDirty = false
	}
}
