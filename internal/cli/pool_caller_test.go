package cli

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

func TestRampStopsOnceCallsQueue(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	for callsPerSecond, expectedCount := range map[int]int{100: 2, 1000: 8, 1_000_000: maxClientCount} {
		var ramp concurrencyRamp
		clientCount := 1
		for range 100_000 {
			clientCount += ramp.recordLatency(max(roundTrip, time.Duration(clientCount*workersPerClient)*time.Second/time.Duration(callsPerSecond)))
		}
		if clientCount != expectedCount {
			t.Errorf("callsPerSecond=%d: clientCount=%d, expected %d", callsPerSecond, clientCount, expectedCount)
		}
	}
}

func TestEveryPoolIsCalledOnceWhateverAddedClientsDo(t *testing.T) {
	errRefused := errors.New("refused")
	for _, addedErr := range []error{nil, errRefused} {
		fakeclock.RunTest(t, func(t *testing.T) {
			successCounts, startedAt := make([]atomic.Int32, 20_000), time.Now()
			caller := &poolCaller{timeout: time.Minute, callCount: len(successCounts)}
			caller.connect = func(context.Context) (*client.Client, func(), error) { return &client.Client{}, func() {}, nil }
			caller.call = func(_ context.Context, connection *client.Client, index int) error {
				if time.Sleep(time.Second); connection != caller.first && addedErr != nil {
					return addedErr
				}
				successCounts[index].Add(1)
				return nil
			}
			if err := caller.runCalls(t.Context()); err != nil || addedErr == nil && time.Since(startedAt) > 20*time.Second {
				t.Errorf("addedErr=%v: err=%v after duration=%v", addedErr, err, time.Since(startedAt))
			}
			for index := range successCounts {
				if count := successCounts[index].Load(); count != 1 {
					t.Fatalf("addedErr=%v: index=%d has successCount=%d", addedErr, index, count)
				}
			}
		})
	}
}
