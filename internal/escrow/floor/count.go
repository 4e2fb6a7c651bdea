package floor

import "github.com/escrowd/escrowd/internal/base/failpoint"

// Batches numbers the batches of a leader's log in order.
type Batches interface {
	// GetWriteBatch returns the batch whose commit makes all writes so far durable.
	GetWriteBatch() uint64
	GetCommittedBatch() uint64
}

// StableCount is a committed count, lowered to every lower count since. No failover can leave the shard below it.
// Its zero value is unknown.
type StableCount struct {
	value int64
	// candidate replaces value once candidateBatch has committed.
	candidate             int64
	candidateBatch        uint64
	isKnown, hasCandidate bool
}

// GetValue returns 0 while the count is unknown.
func (stable *StableCount) GetValue() (count int64, isKnown bool) {
	if !stable.isKnown {
		return 0, false
	}
	return stable.value, true
}

// Lower must be called between each decrease of the count and the next proposal.
func (stable *StableCount) Lower(count int64) {
	stable.value, stable.candidate = min(stable.value, count), min(stable.candidate, count)
}

// Observe is Lower, and also lets the value rise to count once that has committed.
func (stable *StableCount) Observe(count int64, log Batches) {
	stable.Lower(count)
	stable.adoptCandidate(log)
	if !stable.hasCandidate && (!stable.isKnown || count > stable.value) {
		stable.candidate, stable.candidateBatch, stable.hasCandidate = count, log.GetWriteBatch(), true
		if failpoint.IsEnabled("floor_of_uncommitted_count") {
			stable.candidateBatch = 0
		}
		stable.adoptCandidate(log)
	}
}

// GetAwaitedBatch returns the batch whose commit lets Observe raise the value.
func (stable *StableCount) GetAwaitedBatch() (batch uint64, found bool) {
	return stable.candidateBatch, stable.hasCandidate
}

func (stable *StableCount) adoptCandidate(log Batches) {
	if stable.hasCandidate && log.GetCommittedBatch() >= stable.candidateBatch {
		stable.value, stable.isKnown, stable.hasCandidate = stable.candidate, true, false
	}
}
