package client_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
)

// A node refuses an empty query parameter.
func TestFirstPagesAreReadWithoutACursor(t *testing.T) {
	connected := startFixture(t, noNode, respondWithSuccess).client
	if page, err := connected.ReadEvents(makeContext(t), client.EventQuery{}); err != nil || len(page.Events) == 0 {
		t.Errorf("got page=%+v and err=%v, expected events", page, err)
	}
	if list, err := connected.ListPools(makeContext(t)); err != nil || len(list.Pools) == 0 {
		t.Errorf("got list=%+v and err=%v, expected pools", list, err)
	}
}

func TestLongPollsTakeNoConnectionOrRetrySlotOfAWrite(t *testing.T) {
	for name, test := range map[string]struct{ pollCount, failureCount int64 }{
		"connections": {pollCount: 150},
		"retry slots": {pollCount: 8, failureCount: 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := startFixture(t, noNode, respondWithSuccess)
			var waitingCount atomic.Int64
			var attemptCounts sync.Map
			connected := connectToURLs(t, startIntermediary(t, fixture.getURL(0), func(writer http.ResponseWriter, request *http.Request) bool {
				isPoll := request.URL.Path == "/v1/events"
				if !isPoll && request.Method != http.MethodPost {
					return false
				}
				if count, _ := attemptCounts.LoadOrStore(request.RequestURI, new(atomic.Int64)); count.(*atomic.Int64).Add(1) <= test.failureCount {
					writeUnavailable(writer)
					return true
				}
				if isPoll {
					waitingCount.Add(1)
					<-request.Context().Done()
				}
				return isPoll
			}))
			for index := range int(test.pollCount) {
				go func() {
					_, _ = connected.ReadEvents(t.Context(), client.EventQuery{Limit: index + 1, WaitTime: time.Minute})
				}()
			}
			waitUntil(t, "every poll waits at the node", func() bool { return waitingCount.Load() >= test.pollCount })
			if err := callAdjustPool(makeContext(t), connected); err != nil {
				t.Error(err)
			}
		})
	}
}
