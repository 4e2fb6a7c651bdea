package allocator

import (
	"math/rand/v2"
	"testing"
)

// After a restore or a vouch a term can repeat. The target would replay its decision about the lost handoff.
func TestHandoffIDsDifferInRepeatedTerm(t *testing.T) {
	first, second := newSingleShard(t), newSingleShard(t)
	second.allocator.Random = rand.New(rand.NewPCG(1, 2))
	if id := first.allocator.takeHandoffID(); id == second.allocator.takeHandoffID() {
		t.Errorf("two leaders of term=%d have both used id=%d", first.term, id)
	}
}
