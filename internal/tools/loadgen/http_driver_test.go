package loadgen

import (
	"testing"

	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

func TestProxyResponseIsRecordedAsUnexpected(t *testing.T) {
	driver := &httpDriver{target: &Target{RunID: "run"}}
	for name, response := range apitest.ProxyResponses {
		for _, operation := range []history.Operation{history.OperationGrant, history.OperationRead, history.OperationConfirm, history.OperationRelease} {
			call := history.Call{Operation: operation}
			if driver.decodeResponse(&call, &workload.Attempt{}, "a", response.Status, []byte(response.Body)); call.Result != history.ResultUnexpected {
				t.Errorf("response=%q to operation=%v has result=%v", name, operation, call.Result)
			}
		}
	}
}
