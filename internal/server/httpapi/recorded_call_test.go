package httpapi

import (
	"strings"
	"testing"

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
		{`{"op":"confirm","grant_id":"a","response":{"code":"cancelled"}}`, "", false},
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
		{`{"op":"close","pool":"show"}`, "or else adjust", false},
		{`{"op":"delete"}`, "pool is required", false},
	} {
		_, hasEffect, err := ParseRecordedCall([]byte(test.line), cluster)
		if (err == nil) != (test.expectedError == "") || err == nil && hasEffect != test.hasEffect || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			f.Errorf("hasEffect=%t and err=%v, expected %+v", hasEffect, err, test)
		}
		f.Add([]byte(test.line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		if call, _, err := ParseRecordedCall(line, cluster); err == nil && call.Request.Operation == 0 {
			t.Errorf("line=%q was accepted without an operation", line)
		}
	})
}
