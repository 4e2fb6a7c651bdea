package floor

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// countLog has the count after each batch. The last one is open.
type countLog struct {
	counts         []int64
	committedBatch uint64
	isWritten      bool
}

func (log *countLog) GetCommittedBatch() uint64 { return log.committedBatch }

func (log *countLog) GetWriteBatch() uint64 {
	if log.isWritten {
		return uint64(len(log.counts) - 1)
	}
	return uint64(len(log.counts) - 2)
}

func (log *countLog) getCount() int64 { return log.counts[len(log.counts)-1] }

func (log *countLog) addToCount(units int64) {
	log.counts[len(log.counts)-1] += units
	log.isWritten = true
}

func (log *countLog) proposeBatch() {
	if log.isWritten {
		log.counts, log.isWritten = append(log.counts, log.getCount()), false
	}
}

func TestNoFailoverLeavesTheCountBelowTheStableCount(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		initial := rapid.Int64Range(-5, 5).Draw(t, "initial")
		log := &countLog{counts: []int64{initial, initial}}
		var stable StableCount
		t.Repeat(map[string]func(*rapid.T){
			"grant": func(t *rapid.T) { log.addToCount(rapid.Int64Range(1, 3).Draw(t, "units")) },
			"return": func(t *rapid.T) {
				log.addToCount(-rapid.Int64Range(1, 3).Draw(t, "units"))
				stable.Lower(log.getCount())
			},
			"observe": func(*rapid.T) { stable.Observe(log.getCount(), log) },
			"propose": func(*rapid.T) { log.proposeBatch() },
			"commit":  func(*rapid.T) { log.committedBatch = min(log.committedBatch+1, uint64(len(log.counts)-2)) },
			"": func(t *rapid.T) {
				if value, isKnown := stable.GetValue(); isKnown && value > slices.Min(log.counts[log.committedBatch:]) {
					t.Fatalf("value=%d, expected at most each of counts=%v", value, log.counts[log.committedBatch:])
				}
			},
		})

		log.proposeBatch()
		log.committedBatch = log.GetWriteBatch()
		stable.Observe(log.getCount(), log)
		_, isRising := stable.GetAwaitedBatch()
		if value, isKnown := stable.GetValue(); !isKnown || value != log.getCount() || isRising {
			t.Fatalf("value=%d isKnown=%t isRising=%t after the last commit, expected value=%d", value, isKnown, isRising, log.getCount())
		}
	})
}

func TestStableCountRisesWhileEachBatchHasAGrant(t *testing.T) {
	const uncommittedBatchCount = 3
	log := &countLog{counts: []int64{0, 0}}
	var stable StableCount
	for range 100 {
		log.addToCount(1)
		stable.Observe(log.getCount(), log)
		log.proposeBatch()
		log.committedBatch = max(log.GetWriteBatch(), uncommittedBatchCount) - uncommittedBatchCount
	}
	if value, _ := stable.GetValue(); value < log.getCount()-2*(uncommittedBatchCount+1) {
		t.Errorf("value=%d, expected at most two commit delays behind count=%d", value, log.getCount())
	}
}
