package loadgen

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/valyala/fasthttp"
)

// The delay exceeds the try timeout, so each attempt obtains several ids.
func TestAttemptKeepsItsFirstIDAndCountsTheWaitForIt(t *testing.T) {
	const idDelay = 120 * time.Millisecond
	var site mockSite
	var obtainedCount atomic.Int64
	generator := startGenerator(t, 400, 0.05, func(exchange *fasthttp.RequestCtx) {
		if string(exchange.Path()) != "/v1/ids" {
			site.handleRequest(exchange)
			return
		}
		fmt.Fprintf(exchange, `{"ids":["@fra/0:%d"]}`, obtainedCount.Add(1))
		time.Sleep(idDelay)
	})
	generator.config.IDKind = IDsAdaptive
	shortestWait := generator.SendTraffic(5 * time.Second).Ordinary.GetPercentile(1)
	if _, err := generator.ReadBack(t.Context(), time.Second); err != nil {
		t.Fatal(err)
	}
	usedCount := 0
	for range site.ids.Range {
		usedCount++
	}
	if attemptCount := len(generator.config.Plan.Attempts); usedCount != attemptCount || shortestWait < idDelay {
		t.Errorf("attemptCount=%d had usedCount=%d of obtainedCount=%d ids, and shortestWait=%v", attemptCount, usedCount, obtainedCount.Load(), shortestWait)
	}
}
