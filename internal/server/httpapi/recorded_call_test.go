package httpapi

import (
	"reflect"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func FuzzParseRecordedCall(f *testing.F) {
	const grant = `{"op":"grant","id":"a","pool":"show","quantity":2`
	cluster := &topology.Cluster{Sites: []topology.Site{{Name: "fra"}}}
	for _, test := range []struct {
		line, expectedError string
		hasEffect           bool
	}{
		{grant + `}`, "", true},
		{grant + `,"response":{"code":"sold_out"}}`, "", true},
		{grant + `,"response":{"code":"unavailable"}}`, "", true},
		{grant + `,"response":{"code":"id_conflict"}}`, "", false},
		{grant + `,"response":{"code":"cancelled"}}`, "", true},
		{`{"op":"confirm","grant_id":"a","response":{"code":"grant_not_found"}}`, "", true},
		{`{"op":"confirm","grant_id":"a","response":{"code":"cancelled"}}`, "", true},
		{`{"op":"confirm","grant_id":"a","response":{"code":"released"}}`, "", true},
		{`{"op":"confirm","grant_id":"a","response":{"code":"id_conflict"}}`, "", false},
		{`{"op":"create","pool":"show","limit":5}`, "", true},
		{`{"op":"adjust","pool":"show","id":"a","delta":-1}`, "", true},
		{grant + `,"response":{"code":"soldout"}}`, "is unknown", false},
		{grant + `,"response":409}`, "must be the body", false},
		{grant + `,"response":null}`, "is ambiguous", false},
		{grant + `,"response":{}}`, "is ambiguous", false},
		{grant + `,"response":{"error":"timeout"}}`, "is ambiguous", false},
		{grant + `,"response":{"status":409,"body":{"code":"sold_out"}}}`, "is ambiguous", false},
		{grant + `,"response":{"outcome":"granted"}}`, "", true},
		{grant + `,"response":{"code":"unauthorized"}}`, "", false},
		{grant + `,"ttl":1}`, "ttl", false},
		{`{"op":"reopen","pool":"show"}`, "or else adjust", false},
		{`{"op":"close","pool":"show"}`, "id", false},
		{`{"op":"close","pool":"show","id":"a","response":{"id":"a","pool":"show","open":false}}`, "", true},
		{`{"op":"schedule","pool":"show","id":"a","windows":[{"channel":"fans"}]}`, "", true},
		{`{"op":"schedule","pool":"show","id":"a"}`, "windows is required", false},
		{`{"op":"placement","pool":"show","id":"a","site_weights":{"fra":1}}`, "", true},
		{`{"op":"grant","id":"a","quantity":-1,"seat":7,"response":{"code":"invalid_request"}}`, "", false},
		{grant + `,"response":{"code":"pool_not_found"}}`, "", true},
		{`{"op":"confirm","grant_id":"a","response":{"code":"pool_not_found"}}`, "", false},
		{`{"op":"confirm","grant_id":"a","response":{"code":"expired"}}`, "", true},
		{`{"op":"cancel","grant_id":"a","response":{"code":"confirmed"}}`, "", true},
		{grant + `,"channel":""}`, "", true},
		{grant + `,"response":{"outcome":"refused"}}`, "unknown outcome", false},
		{`{"op":"confirm","grant_id":"a","response":{"outcome":"sold_out"}}`, "only for a grant", false},
		{`{"op":"delete","pool":"show","response":{"code":"pool_in_use"}}`, "", true},
		{`{"op":"delete"}`, "pool is required", false},
	} {
		line, err := ParseRecordedCall([]byte(test.line), cluster)
		hasEffect := line.HasEffect
		if (err == nil) != (test.expectedError == "") || err == nil && hasEffect != test.hasEffect || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			f.Errorf("hasEffect=%t and err=%v, expected %+v", hasEffect, err, test)
		}
		f.Add([]byte(test.line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		if call, err := ParseRecordedCall(line, cluster); err == nil && call.HasEffect && call.Request.Operation == 0 {
			t.Errorf("line=%q was accepted without an operation", line)
		}
	})
}

func TestRecordedReadKeepsItsRefusal(t *testing.T) {
	for outcome, expected := range map[string]protocol.Code{"granted": protocol.CodeOK, "sold_out": protocol.CodeSoldOut, "cancelled": protocol.CodeCancelled} {
		text := `{"op":"grant","id":"a","pool":"show","quantity":2,"response":{"id":"a","pool":"show","quantity":2,"outcome":"` + outcome + `","state":"none","remaining":0}}`
		if line, err := ParseRecordedCall([]byte(text), &topology.Cluster{}); err != nil || line.Response.Code != expected {
			t.Errorf("outcome=%s has response=%+v and err=%v, expected code=%d", outcome, line.Response, err, expected)
		}
	}
}

func TestRecordedRefusalHoldsForAllAttempts(t *testing.T) {
	const (
		grant    = `"op":"grant","id":"a","pool":"show","quantity":2`
		release  = `"op":"release","grant_id":"a","id":"b","pool":"show","quantity":2`
		removal  = `"op":"amend","grant_id":"a","id":"b","remove":[{"pool":"show","quantity":2}]`
		creation = `"op":"create","pool":"show","limit":5`
	)
	cluster := &topology.Cluster{Sites: []topology.Site{{Name: "fra"}}}
	for _, test := range []struct {
		request, code string
		isRefused     bool
	}{
		{grant, "id_conflict", true},
		{grant, "pool_not_found", true},
		{grant, "pool_closed", false},
		{grant, "cancelled", false},
		{release, "release_exceeds_grant", true},
		{release, "invalid_request", true},
		{release + `,"durability":"remote"`, "invalid_request", false},
		{release + `,"seat":7`, "invalid_request", false},
		{release, "forbidden", false},
		{release, "unavailable", false},
		{release, "grant_not_found", true},
		{`"op":"release","grant_id":"a"`, "grant_not_found", false},
		{removal, "grant_not_found", true},
		{removal, "cancelled", true},
		{removal, "held", true},
		{removal, "confirmed", true},
		{`"op":"cancel","grant_id":"a","if_state":"held"`, "confirmed", true},
		{creation, "pool_exists", true},
		{creation, "pool_not_found", false},
		{`"op":"delete","pool":"show"`, "pool_not_found", false},
	} {
		attempt, _ := ParseRecordedCall([]byte("{"+test.request+"}"), cluster)
		line, err := ParseRecordedCall([]byte("{"+test.request+`,"response":{"code":"`+test.code+`"}}`), cluster)
		if err != nil || (line.RefusedRequest != nil) != test.isRefused || test.isRefused && !reflect.DeepEqual(*line.RefusedRequest, attempt.Request) {
			t.Errorf("refusedRequest=%+v and err=%v, expected %+v", line.RefusedRequest, err, test)
		}
	}
}
