package ledger

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A position has, above the offset, the recovery number of the incarnation that wrote the record. An incarnation reuses the
// offsets of what its predecessor has lost, but never a position.
const recoveryNumberShift = 52

const _ = uint64(topology.MaxRecoveryCount << recoveryNumberShift)

// LogStarts lists the later incarnations that have written to a record log, in order.
type LogStarts []LogStart

// ResolvePosition returns, without a recovery number, the position at which a reader continues. After a lost event,
// that is the start of the next incarnation. isKnown is false for a position of a later incarnation than the log's last.
func (starts LogStarts) ResolvePosition(position uint64) (resolved uint64, isKnown bool) {
	recoveryNumber, previousNumber := uint32(position>>recoveryNumberShift), uint32(0)
	position &= 1<<recoveryNumberShift - 1
	for _, start := range starts {
		switch {
		case start.RecoveryNumber <= recoveryNumber:
			previousNumber = start.RecoveryNumber
		case previousNumber == recoveryNumber:
			return min(position, getFirstPosition(start.Offset)), true
		default:
			return getFirstPosition(start.Offset), true
		}
	}
	return position, previousNumber == recoveryNumber
}

// addRecoveryNumber is the inverse of ResolvePosition.
func (starts LogStarts) addRecoveryNumber(position uint64) uint64 {
	var recoveryNumber uint32
	for _, start := range starts {
		if start.Offset <= GetEventOffset(position) {
			recoveryNumber = start.RecoveryNumber
		}
	}
	return uint64(recoveryNumber)<<recoveryNumberShift | position
}

// GetEndPosition returns the position that follows a record log of length bytes.
func (starts LogStarts) GetEndPosition(length int64) uint64 {
	return starts.addRecoveryNumber(getFirstPosition(length))
}

// GetLatestStartMillis returns 0 if no incarnation has a start time.
func (starts LogStarts) GetLatestStartMillis() (latestMillis int64) {
	for _, start := range starts {
		latestMillis = max(latestMillis, start.StartedAtMillis)
	}
	return latestMillis
}

// IsPositionDivergent reports whether ResolvePosition would skip an incarnation that position's log did not have: one with at
// most its number, that started after every incarnation of that log. latestStartMillis is that log's, or 0 if it is unknown.
func (starts LogStarts) IsPositionDivergent(position uint64, latestStartMillis int64) bool {
	return latestStartMillis != 0 && slices.ContainsFunc(starts, func(start LogStart) bool {
		return start.RecoveryNumber <= uint32(position>>recoveryNumberShift) && start.StartedAtMillis > latestStartMillis
	})
}
