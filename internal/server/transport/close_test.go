package transport

import (
	"context"
	"testing"
)

// Otherwise runTimers could take the signal of Close, and wait for another.
func TestSleepReportsACloseAlthoughItsTimerHasFired(t *testing.T) {
	lifetime, cancel := context.WithCancel(t.Context())
	cancel()
	transport := &Transport{lifetime: lifetime}
	for range 100 {
		if transport.sleepFor(0) {
			t.Fatal("sleepFor returned true for a closed transport")
		}
	}
}
