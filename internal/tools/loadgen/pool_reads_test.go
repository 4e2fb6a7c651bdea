package loadgen

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/tools/workload"
)

func TestEveryReadIsSentOnceAndClassified(t *testing.T) {
	var sentCount atomic.Int64
	var kindCounts [4]atomic.Int64
	site := &mockSite{}
	generator := startGenerator(t, 100, 0.2, func(exchange *fasthttp.RequestCtx) {
		if path.Dir(string(exchange.Path())) != "/v1/pools" {
			site.handleRequest(exchange)
			return
		}
		kind := sentCount.Add(1) % 4
		kindCounts[kind].Add(1)
		exchange.SetStatusCode([]int{http.StatusOK, http.StatusOK, http.StatusServiceUnavailable, http.StatusNotFound}[kind])
		fmt.Fprintf(exchange, `{"name":%q,"allocated":%d,"complete":%t}`, path.Base(string(exchange.Path())), 7+kind, kind == 0)
	})
	generator.config.Workload.Streams[0].ReadsPerAttempt = 1
	generator.reads.planReads(&generator.config)
	reads := generator.SendTraffic(time.Minute).Reads
	expectedCount := int64(len(slices.Collect(generator.config.Workload.GenerateReads(0, workload.Whole))))
	if reads.Waits.GetCount() != expectedCount || reads.IncompleteCount != kindCounts[1].Load() || reads.UnexpectedCount != kindCounts[3].Load() ||
		reads.Waits.UnansweredCount != kindCounts[2].Load()+expectedCount-sentCount.Load() {
		t.Errorf("got reads=%+v with sentCount=%d, expected %d", reads, sentCount.Load(), expectedCount)
	}
	if statuses := slices.Collect(generator.RangeStatuses()); len(statuses) == 0 || statuses[0].Allocated != 7 {
		t.Errorf("got statuses=%+v, expected those with allocated=7", statuses)
	}
}

func TestQueuedReadsDoNotOutlastTheRun(t *testing.T) {
	site, unblocked := &mockSite{}, make(chan struct{})
	defer close(unblocked)
	generator := startGenerator(t, 100, 0.1, func(exchange *fasthttp.RequestCtx) {
		if path.Dir(string(exchange.Path())) == "/v1/pools" {
			<-unblocked
		}
		site.handleRequest(exchange)
	})
	generator.config.Workload.Streams[0].ReadsPerAttempt = 100
	generator.reads.planReads(&generator.config)
	if waits := generator.SendTraffic(200 * time.Millisecond).Reads.Waits; waits.UnansweredCount == 0 || waits.UnansweredCount != waits.GetCount() {
		t.Errorf("got waits=%+v, expected only reads without a response", waits)
	}
}
