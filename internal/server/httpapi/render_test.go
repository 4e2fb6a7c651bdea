package httpapi

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestReplayBeforeASettlementHasAnUnknownState(t *testing.T) {
	for code, expected := range map[protocol.Code]string{protocol.CodeOK: "unknown", protocol.CodeCancelled: "none"} {
		if actual := getGrantState(&protocol.Request{Operation: protocol.OperationConfirm}, &protocol.Response{Code: code, Replayed: true}); actual != expected {
			t.Errorf("code=%v has grant_state=%q, expected %q", code, actual, expected)
		}
	}
}
