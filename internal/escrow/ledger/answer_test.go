package ledger

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestFloodOfAnswersErasesNoEarlierAnswer(t *testing.T) {
	store, early := newMemoryStore(), CallKey{Node: 1, CallID: 7}
	ledger := loadLedger(t, store)
	ledger.SaveAnswer(early, protocol.CodeGrantNotFound)
	for callID := range uint64(2 * maxSavedAnswers) {
		ledger.SaveAnswer(CallKey{Node: 1, CallID: (callID + 1) << (callRangeShift - 4)}, protocol.CodePoolNotFound)
		if code := ledger.GetAnswer(early); code != protocol.CodeGrantNotFound {
			t.Fatalf("code=%d after callID=%d, expected CodeGrantNotFound", code, callID)
		}
	}
	successor := loadLedger(t, store)
	if saved, unknown := successor.GetAnswer(early), successor.GetAnswer(CallKey{Node: 3, CallID: 7}); saved != protocol.CodeGrantNotFound || unknown != 0 {
		t.Errorf("the next leader has saved=%d unknown=%d, expected CodeGrantNotFound and 0", saved, unknown)
	}
}
