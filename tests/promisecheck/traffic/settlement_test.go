package traffic

import (
	"strings"
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

func TestSettlementFileHasEachOrdersLastState(t *testing.T) {
	makeCall := func(end record.Time, request record.Request, status int, version uint64, body string) record.Call {
		return record.Call{Request: request, Start: end, End: end, Response: record.Response{Status: status, GrantVersion: version, Body: body}}
	}
	makeGrant := func(end record.Time, id, durability string) record.Call {
		request := record.Request{Operation: record.Grant, GrantID: id, Pool: "p", Quantity: 4, Durability: durability}
		return makeCall(end, request, 201, 1, `{"pool":"p","quantity":4,"outcome":"granted"}`)
	}
	calls := []record.Call{
		makeGrant(1, "known", ""), makeGrant(2, "refunded", ""), makeGrant(11, "remote", "remote"),
		makeCall(12, record.Request{Operation: record.Release, GrantID: "refunded", ID: "a", Quantity: 1}, 200, 2, `{"released":1,"remaining":3}`),
		makeCall(13, record.Request{Operation: record.Release, GrantID: "refunded", ID: "b", Quantity: 2}, 503, 0, `{"code":"unavailable"}`),
	}
	const prefix, request = `{"id":"refunded","outcome":"granted","state":"confirmed","pool":"p","quantity":4,`, `"request":{"id":"refunded","pool":"p","quantity":4},`
	for _, test := range []struct {
		resoldPools []string
		expected    string
	}{
		{nil, prefix + `"remaining":3,"version":2,` + request + `"operation_ids":[{"op":"release","id":"a"}]}`},
		{[]string{"p"}, prefix + `"remaining":1,"version":3,` + request + `"operation_ids":[{"op":"release","id":"a"},{"op":"release","id":"b"}],"replace":true}`},
	} {
		file := EncodeSettlementFile(calls, SettlementScope{KnownUntil: 10, LostAt: 20, ResoldPools: test.resoldPools})
		if actual := strings.TrimSpace(string(file)); actual != test.expected {
			t.Errorf("resoldPools=%q: file=%s, expected %s", test.resoldPools, actual, test.expected)
		}
	}
}

func TestSettlementFileHasRequestOfPendingGrant(t *testing.T) {
	var recorder record.Recorder
	var file []byte
	grant := record.Request{Operation: record.Grant, GrantID: "order", Pool: "p", Quantity: 4, Durability: "remote"}
	recorder.RecordCall(record.Call{Request: grant}, func() record.Response {
		recorder.RecordCall(record.Call{Request: record.Request{Operation: record.Cancel, GrantID: "order"}}, func() record.Response {
			return record.Response{Status: 200, GrantVersion: 2, Body: `{"pool":"p","quantity":4,"outcome":"granted","state":"released"}`}
		})
		file = EncodeSettlementFile(recorder.ListStartedCalls(), SettlementScope{})
		return record.Response{Status: 503}
	})
	if expected := `"request":{"id":"order"`; !strings.Contains(string(file), expected) {
		t.Errorf("file=%s lacks %s", file, expected)
	}
	if callCount := len(recorder.ListStartedCalls()); callCount != 2 {
		t.Errorf("callCount=%d, expected 2", callCount)
	}
}
