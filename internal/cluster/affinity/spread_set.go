package affinity

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	spreadSlotCount = 1 << 14
	// A slot holds a fingerprint in the bits above these flags.
	flagSpread = 1
	flagUsed   = 2
	// A pool's first result adds 1 to the confidence if it is spread, and otherwise subtracts minConfidence.
	minConfidence = 8
	maxConfidence = 4 * minConfidence
)

// SpreadSet holds the pools of one site whose last result had protocol.Routing.IsSpread. It is a direct-mapped cache
// of fixed size, and an evicted pool has its next id at its broker. Unknown pools count as spread while nearly all turn out
// to be, since their first ids would otherwise keep every broker busy. It is safe for concurrent use.
type SpreadSet struct {
	slots      [spreadSlotCount]atomic.Uint32
	confidence atomic.Int32
}

func (set *SpreadSet) findSlot(pool string) (slot *atomic.Uint32, fingerprint uint32) {
	hash := xxhash.Sum64String(pool)
	return &set.slots[hash%spreadSlotCount], uint32(hash>>32)&^flagSpread | flagUsed
}

// RecordResult adds or removes a pool.
func (set *SpreadSet) RecordResult(pool string, isSpread bool) {
	slot, fingerprint := set.findSlot(pool)
	previous, next, confidenceChange := slot.Load(), fingerprint, int32(-minConfidence)
	if isSpread {
		next, confidenceChange = fingerprint|flagSpread, 1
	}
	if previous != next {
		slot.Store(next)
	}
	if previous&^flagSpread != fingerprint { // A concurrent update may be lost, which an estimate can afford.
		set.confidence.Store(min(max(set.confidence.Load()+confidenceChange, -maxConfidence), maxConfidence))
	}
}

// HasPool reports whether a pool is in the set.
func (set *SpreadSet) HasPool(pool string) bool {
	slot, fingerprint := set.findSlot(pool)
	stored := slot.Load()
	if stored&^flagSpread == fingerprint {
		return stored&flagSpread != 0
	}
	return stored == 0 && set.confidence.Load() >= minConfidence
}
