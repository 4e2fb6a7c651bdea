package orderfile

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

const (
	plainLine = `{"id":"o","pool":"show","quantity":4,"outcome":"granted","state":"confirmed","remaining":3,"version":3,"channel":"fans",` +
		`"request":{"op":"grant","id":"o","pool":"show","quantity":4,"ttl_ms":1000,"durability":"remote"},"operation_ids":["a",{"op":"extend","id":"b"},{"op":"release","pool":"show"}]}`
	choiceRequest = `"request":{"any_of":["b","a"],"quantity":4,"min_quantity":2}`
	sampleFile    = plainLine + `
{"id":"c","outcome":"granted","state":"held","items":[{"pool":"b","quantity":2,"remaining":2},{"pool":"a","quantity":1,"remaining":0}],"expires_at":"2027-01-09T03:22:40Z","request":{"items":[{"pool":"a","quantity":1},{"pool":"b","quantity":2}],"ttl_ms":5}}
{"id":"x","pool":"a","quantity":3,"outcome":"granted","state":"released","remaining":0,` + choiceRequest + `}
{"id":"s","outcome":"sold_out","refused_pool":"venue","request":{"pool":"show","quantity":9}}
{"id":"n","outcome":"cancelled"}
{"id":"@fra/1.1:assumed-sold-1f","pool":"show","quantity":2,"outcome":"granted","state":"confirmed","remaining":2,"reference":"o"}
{"id":"more","pool":"show","delta":-2,"outcome":"sold_out"}
{"name":"show","limit":0,"parent":"venue","opens_at":"2027-01-09T03:22:40+01:00","open":true,"operation_ids":["open"]}
{"name":"presale","windows":[{"channel":"fans"}]}
{"name":"old","deleted":true}
`
)

func requireLines(t *testing.T, text string) disaster.Lines {
	t.Helper()
	lines, err := Parse("orders.jsonl", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return lines
}

func TestEachKindOfLine(t *testing.T) {
	lines := requireLines(t, sampleFile)
	expected := disaster.OrderLine{
		LineNumber: 1, Request: protocol.Request{Operation: protocol.OperationGrant, ID: "o", Pool: "show", Quantity: 4, TTLMillis: 1000, Channel: "fans"},
		State:        protocol.OrderState{Version: 3, Outcome: protocol.OutcomeGranted, State: protocol.StateConfirmed, Items: []protocol.Item{{Pool: "show", Quantity: 4, Remaining: 3}}},
		OperationIDs: []protocol.OperationID{{ID: "a"}, {Operation: protocol.OperationExtend, ID: "b"}, {Operation: protocol.OperationRelease, Pool: "show"}},
	}
	orders := lines.Orders
	if !reflect.DeepEqual(orders[0], expected) {
		t.Errorf("line=%+v, expected %+v", orders[0], expected)
	}
	if orders[1].State.IsAmended || orders[1].State.ExpiresAtMillis != 1799464960000 || orders[2].State.Chosen != (protocol.Item{Pool: "a", Quantity: 3}) ||
		orders[3].State.RefusedPool != "venue" || orders[4].State.Outcome != protocol.OutcomeCancelled || orders[5].Request.Reference != "o" ||
		orders[6].Request.Quantity != -2 || orders[6].State.Outcome != protocol.OutcomeSoldOut {
		t.Errorf("orders=%+v", orders)
	}
	expectedPools := []disaster.PoolLine{
		{LineNumber: 8, Name: "show", HasCreation: true, Parent: "venue", OpensAtMillis: 1799461360000, Sale: &protocol.SaleCall{IsOpen: true}, SaleCallIDs: []string{"open"}},
		{LineNumber: 9, Name: "presale", Sale: &protocol.SaleCall{IsSchedule: true, Windows: []protocol.Window{{Channel: "fans"}}}},
		{LineNumber: 10, Name: "old", IsDeleted: true},
	}
	if !reflect.DeepEqual(lines.Pools, expectedPools) {
		t.Errorf("pools=%+v, expected %+v", lines.Pools, expectedPools)
	}
}

func TestItemsMeanAnAmendmentUnlessAnAncestorsExportShowsThem(t *testing.T) {
	const request = `"request":{"pool":"stalls","quantity":2}`
	for members, expected := range map[string]protocol.OrderState{
		`"pool":"venue","quantity":2,"remaining":1,"items":[{"pool":"stalls","quantity":2,"remaining":1}],` + request:  {},
		`"pool":"stalls","quantity":2,"remaining":1,"items":[{"pool":"stalls","quantity":2,"remaining":1}],` + request: {IsAmended: true},
		`"pool":"venue","quantity":3,"remaining":1,"items":[{"pool":"stalls","quantity":3,"remaining":1}],` + request:  {IsAmended: true},
		`"items":[{"pool":"a","quantity":3,"remaining":1},{"pool":"b","quantity":5,"remaining":0}],` + choiceRequest:   {IsAmended: true, Chosen: protocol.Item{Pool: "b", Quantity: 4}},
		`"items":[{"pool":"a","quantity":3,"remaining":1},{"pool":"b","quantity":5,"remaining":0}],"chosen":{"pool":"a","quantity":2},` + choiceRequest: {
			IsAmended: true, Chosen: protocol.Item{Pool: "a", Quantity: 2},
		},
	} {
		state := requireLines(t, `{"id":"o","outcome":"granted","state":"confirmed",`+members+`}`).Orders[0].State
		if state.IsAmended != expected.IsAmended || state.Chosen != expected.Chosen {
			t.Errorf("members=%s have state=%+v, expected %+v", members, state, expected)
		}
	}
}

// A member that the client's types gain must not make their lines invalid.
func TestEveryMemberOfAnExportLineIsKnown(t *testing.T) {
	for field := range reflect.TypeFor[client.Grant]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		text, _ := json.Marshal(map[string]any{name: nil})
		if err := decodeStrictly(text, &grantLine{}); name != "-" && err != nil {
			t.Error(err)
		}
	}
}

func TestInvalidLineIsNamedWithItsCause(t *testing.T) {
	edit := func(old, replacement string) string { return strings.Replace(plainLine, old, replacement, 1) }
	for line, expected := range map[string]string{
		`{"op":"grant","id":"o"}`:                                          "belongs to a file of calls",
		`[` + plainLine + `]`:                                              "expected one JSON object",
		plainLine[:40]:                                                     "expected one JSON object",
		plainLine + plainLine:                                              "expected one JSON object",
		edit(`"operation_ids"`, `"operation_id"`):                          `member="/operation_id" is unknown`,
		edit(`"version":3`, `"version":"3"`):                               `member="/version" has an invalid type or value; expected an integer`,
		edit(`"version":3`, `"version":3,"version":4`):                     "duplicate",
		edit(`"remaining":3,`, ``):                                         "remaining is required",
		edit(`"remaining":3`, `"remaining":5`):                             "remaining is 5, expected 0 to 4",
		edit(`"remaining":3`, `"remaining":0`):                             "state=confirmed does not match the remaining units",
		edit(`"quantity":4`, `"quantity":5`):                               "an amended order needs its items",
		edit(`"confirmed"`, `"held"`):                                      "needs expires_at",
		edit(`"confirmed"`, `"cancelled"`):                                 `state="cancelled" must be`,
		edit(`"granted"`, `"sold_out"`):                                    "outcome=sold_out does not match state=confirmed",
		edit(`"outcome":"granted",`, ``):                                   `outcome="" must be`,
		edit(`"grant","id":"o"`, `"grant","id":"p"`):                       `request: id="p" differs`,
		edit(`"durability":"remote"`, `"channel":"agency"`):                "differs from that of the request",
		edit(`"a",`, `7,`):                                                 "operation_ids[0]",
		`{"id":"o","pool":"show","outcome":"granted","state":"confirmed"}`: "request is required",
		`{"id":"x","pool":"a","quantity":1,"outcome":"granted","state":"released","remaining":0,` + choiceRequest + `}`: "no pool of the request's any_of",
		`{"id":"more","pool":"show","delta":0}`:    "delta=0",
		`{"name":"show","limit":9,"allocated":3}`:  `member="/allocated" is unknown`,
		`{"name":"show","open":true,"windows":[]}`: "excludes",
		`{"name":"show","parent":"venue"}`:         "need its limit",
	} {
		if _, err := Parse("orders.jsonl", []byte("\r\n"+line)); err == nil || !strings.HasPrefix(err.Error(), "orders.jsonl:2: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("line=%s has err=%v, expected %q", line, err, expected)
		}
	}
	if _, err := Parse("orders.jsonl", []byte(" \n")); err == nil || !strings.Contains(err.Error(), "is empty") {
		t.Errorf("err=%v for an empty file", err)
	}
}

// A node must accept each line that the command accepts, and line endings must not matter.
func FuzzParse(f *testing.F) {
	for line := range strings.Lines(sampleFile) {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		lines, err := Parse("orders.jsonl", content)
		if err != nil {
			return
		}
		if other, err := Parse("orders.jsonl", bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n"))); err != nil || !reflect.DeepEqual(other, lines) {
			t.Errorf("CRLF gives lines=%+v and err=%v, expected %+v", other, err, lines)
		}
		for _, line := range lines.Orders {
			step := &protocol.RecoveryRequest{Imports: []protocol.Import{{Request: line.Request, State: &line.State, OperationIDs: line.OperationIDs}}}
			body, _ := (&protocol.Request{Operation: protocol.OperationRecoverShard, Query: &protocol.Query{Recovery: step}}).MarshalMsg(nil)
			if _, err := protocol.DecodeRecoveryStep(body); err != nil {
				t.Errorf("line=%+v: %v", line, err)
			}
		}
	})
}
