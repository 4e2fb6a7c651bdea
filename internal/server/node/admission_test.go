package node

import (
	"testing"
	"time"
)

func TestRefusalsAreDelayedOnlyAboveTheirRate(t *testing.T) {
	const interval = time.Millisecond
	var pacer refusalPacer
	for index := range time.Duration(5000) {
		if delay, expected := pacer.reserveDelay(0, interval), min(index*interval, maxRefusalDelay); delay != expected {
			t.Fatalf("index=%d of a burst: delay=%v, expected %v", index, delay, expected)
		}
	}
	for index := range time.Duration(10) {
		if delay := pacer.reserveDelay(maxRefusalDelay+(index+1)*interval, interval); delay != 0 {
			t.Fatalf("index=%d after the burst: delay=%v, expected 0", index, delay)
		}
	}
}
