package check

import (
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

func TestOnlyAnOutageDuringAHoldPostponesItsExpiry(t *testing.T) {
	makeEvent := func(startSeconds, endSeconds float64) record.Event {
		return record.Event{Start: convertSeconds(startSeconds), End: convertSeconds(endSeconds)}
	}
	checker := &checker{events: map[record.EventKind][]record.Event{
		record.Available: {makeEvent(0, 20), makeEvent(30, 90)}, record.Outage: {makeEvent(20, 20)},
	}}
	for _, test := range []struct{ grantedAt, expiresAt, expected float64 }{{5, 15, 15}, {5, 25, 37}, {19, 21, 32}, {31, 40, 40}} {
		granted := &call{}
		granted.Operation, granted.Start = record.Grant, convertSeconds(test.grantedAt)
		grant := &grantHistory{calls: []*call{granted}, expiresAt: convertSeconds(test.expiresAt)}
		if latest := checker.getLatestExpiry(grant); latest != convertSeconds(test.expected) {
			t.Errorf("%+v: latest=%v", test, latest)
		}
	}
}
