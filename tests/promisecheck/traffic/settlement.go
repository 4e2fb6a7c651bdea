package traffic

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// settlementLine is a line of the file for "escrowd cluster settle --calls".
type settlementLine struct {
	requestBody
	Response json.RawMessage `json:"response,omitempty"`
}

// EncodeSettlementFile returns the file that docs/runbook.md asks for. It has one line for each write of calls that
// isExported accepts, with its most informative response.
func EncodeSettlementFile(calls []record.Call, isExported func(record.Call) bool) []byte {
	calls = slices.SortedStableFunc(slices.Values(calls), func(left, right record.Call) int { return cmp.Compare(left.End, right.End) })
	selected := map[record.Request]record.Call{}
	for _, call := range calls {
		if known, found := selected[call.Request]; !found || rankResponse(call) > rankResponse(known) || !call.IsDecided() && !known.IsDecided() {
			selected[call.Request] = call
		}
	}
	var file bytes.Buffer
	for _, call := range calls {
		if !call.Operation.IsRead() && selected[call.Request] == call && isExported(call) {
			_ = json.NewEncoder(&file).Encode(makeSettlementLine(call)) // The checks report a malformed body.
		}
	}
	return file.Bytes()
}

// rankResponse puts a refusal that is not saved below a missing response, which may have been a success.
func rankResponse(call record.Call) int {
	switch code := getBody(call.Response).Code; {
	case code == "pool_closed" || code == "confirmed":
		return 0
	case !call.IsDecided():
		return 1
	default:
		return 2
	}
}

func makeSettlementLine(call record.Call) (line settlementLine) {
	switch call.Operation {
	case record.DeletePool:
		line.Operation, line.Pool = "delete", call.Pool
	case record.CreatePool, record.Adjust, record.OpenPool, record.ClosePool, record.Schedule:
		_, _, body := encodeRequest(call.Request)
		body.Operation, body.Pool = record.Operation(strings.TrimSuffix(string(call.Operation), "_pool")), call.Pool
		line.requestBody = *body
	default:
		line.requestBody = encodeItem(call.Request)
	}
	switch body := getBody(call.Response); {
	case !call.IsDecided():
		line.Response = []byte(`{"code":"unavailable"}`)
	case call.IsReencoded && call.IsSuccess() && call.Operation == record.Release: // The driver has omitted the zeros.
		line.Response = fmt.Appendf(nil, `{"released":%d,"remaining":%d}`, body.Released, body.Remaining)
	default:
		line.Response = []byte(call.Body)
	}
	return line
}
