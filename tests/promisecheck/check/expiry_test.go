package check

import (
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

func TestOnlyAnOutageDuringAHoldPostponesItsExpiry(t *testing.T) {
	makeEvent := func(startSeconds, endSeconds float64) record.Event {
		return record.Event{Start: convertSeconds(startSeconds), End: convertSeconds(endSeconds), Description: "fra"}
	}
	checker := &checker{events: map[record.EventKind][]record.Event{
		record.Available: {makeEvent(0, 20), makeEvent(30, 90)}, record.Outage: {makeEvent(20, 20)},
	}}
	for _, test := range []struct {
		id                             string
		grantedAt, expiresAt, expected float64
	}{{"a", 5, 15, 15}, {"a", 5, 25, 37}, {"a", 19, 21, 32}, {"a", 31, 40, 40}, {"@fra/1:a", 5, 25, 37}, {"@iad:a", 5, 25, 25}} {
		granted := &call{}
		granted.Operation, granted.Start = record.Grant, convertSeconds(test.grantedAt)
		grant := &grantHistory{id: test.id, calls: []*call{granted}, expiresAt: convertSeconds(test.expiresAt)}
		if latest := checker.getLatestExpiry(grant); latest != convertSeconds(test.expected) {
			t.Errorf("%+v: latest=%v", test, latest)
		}
	}
}

func TestOnlyAPossibleHomeShardHasAGracePeriod(t *testing.T) {
	recovery := record.Event{Start: convertSeconds(20), End: convertSeconds(21.5), Description: "fra/1 after start fra-1"}
	checker := &checker{events: map[record.EventKind][]record.Event{record.Recovery: {recovery}}}
	for id, expected := range map[string]bool{"a": true, "@fra:a": true, "@fra/1:a": true, "@fra/10:a": false, "@fra/0:a": false, "@iad:a": false} {
		if actual := checker.isInGracePeriod(id, convertSeconds(22.1)); actual != expected {
			t.Errorf("id=%s has isInGracePeriod=%t, expected %t", id, actual, expected)
		}
	}
}
