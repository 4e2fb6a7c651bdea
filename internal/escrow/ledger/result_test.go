package ledger

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestFloodOfResultsErasesNoEarlierResult(t *testing.T) {
	store, early := newMemoryStore(), CallKey{Node: 1, CallID: 7}
	ledger := loadLedger(t, store)
	expected := Result{Code: protocol.CodePoolNotFound, Pool: "show"}
	ledger.SaveResult(early, expected)
	for callID := range uint64(2 * maxSavedResults) {
		ledger.SaveResult(CallKey{Node: 1, CallID: (callID + 1) << (callRangeShift - 4)}, Result{Code: protocol.CodeGrantNotFound})
		if result := ledger.GetResult(early); result != expected {
			t.Fatalf("result=%v after callID=%d, expected %v", result, callID, expected)
		}
	}
	successor := loadLedger(t, store)
	if saved, unknown := successor.GetResult(early), successor.GetResult(CallKey{Node: 3, CallID: 7}); saved != expected || unknown != (Result{}) {
		t.Errorf("the next leader has saved=%v unknown=%v, expected %v and none", saved, unknown, expected)
	}
}
