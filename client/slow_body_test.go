package client_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// The first attempt of GetPool times out after 4 s of silence.
func TestAttemptTimesOutOnlyOnSilence(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		pauseCount           int
		pause                time.Duration
		expectedAttemptCount int64
	}{"slow body": {100, 50 * time.Millisecond, 1}, "stalled body": {1, time.Hour, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := startFixture(t, noNode, respondWithSuccess)
			var attemptCount atomic.Int64
			connected := connectToURLs(t, startIntermediary(t, fixture.getURL(0), func(writer http.ResponseWriter, request *http.Request) bool {
				if !strings.HasPrefix(request.URL.Path, "/v1/pools/") {
					return false
				}
				writer.Header().Set("Content-Type", "application/json")
				if attemptCount.Add(1) == 1 {
					for range test.pauseCount {
						_, _ = writer.Write([]byte(" "))
						_ = http.NewResponseController(writer).Flush()
						select {
						case <-time.After(test.pause):
						case <-request.Context().Done():
							return true
						}
					}
				}
				_, _ = writer.Write([]byte(`{"name":"show"}`))
				return true
			}))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := connected.GetPool(ctx, "show"); err != nil || attemptCount.Load() != test.expectedAttemptCount {
				t.Errorf("err=%v attemptCount=%d, expected %d", err, attemptCount.Load(), test.expectedAttemptCount)
			}
		})
	}
}
