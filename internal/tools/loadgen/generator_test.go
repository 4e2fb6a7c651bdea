package loadgen

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

// mockSite grants every request. It remembers the ids unless isForgetful is set.
type mockSite struct {
	ids         sync.Map
	isForgetful bool
}

func (site *mockSite) grantUnits(request document) (body string, isReplayed bool) {
	if !site.isForgetful {
		_, isReplayed = site.ids.LoadOrStore(request.ID, true)
	}
	return fmt.Sprintf(`{"id":%q,"pool":%q,"quantity":%d,"outcome":"granted"}`, request.ID, request.Pool, request.Quantity), isReplayed
}

func (site *mockSite) handleRequest(exchange *fasthttp.RequestCtx) {
	var request struct {
		document
		Requests []document `json:"requests"`
	}
	_ = json.Unmarshal(exchange.PostBody(), &request)
	if string(exchange.Path()) == "/v1/grants" {
		body, isReplayed := site.grantUnits(request.document)
		if isReplayed {
			exchange.Response.Header.Set("Idempotent-Replayed", "true")
		}
		exchange.SetStatusCode(http.StatusCreated)
		exchange.SetBodyString(body + "\n")
		return
	}
	separator := `{"results":[`
	for _, item := range request.Requests {
		body, isReplayed := site.grantUnits(item)
		fmt.Fprintf(exchange, `%s{"status":201,"replayed":%t,"body":%s}`, separator, isReplayed, body)
		separator = ","
	}
	fmt.Fprint(exchange, "]}")
}

// startGenerator serves one node per handler, and prepares seconds of traffic at rate.
func startGenerator(t testing.TB, rate, seconds float64, handlers ...fasthttp.RequestHandler) *Generator {
	site := topology.Site{Name: "fra", ShardCount: 1}
	for _, handler := range handlers {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		go func() { _ = fasthttp.Serve(listener, handler) }()
		site.Nodes = append(site.Nodes, topology.Node{ClientAddress: listener.Addr().String()})
	}
	parsed, err := workload.Parse(fmt.Appendf(nil, `{"cluster": {"sites": 1, "nodes_per_site": 1}, "pools": [{"count": 1, "limit": 1000000000}],
		"duration_s": %v, "streams": [{"rate": %v}]}`, seconds, rate))
	if err != nil {
		t.Fatal(err)
	}
	generator, err := NewGenerator(t.Context(), Config{Part: workload.Whole,
		Target:   &Target{Cluster: &topology.Cluster{Sites: []topology.Site{site}}, RunID: "test"},
		Workload: parsed, Plan: parsed.MakePlan(workload.Whole), Options: Options{Driver: DriverHTTP, TryTimeout: 50 * time.Millisecond},
	})
	if err != nil {
		t.Fatal(err)
	}
	generator.SetStart(time.Now())
	return generator
}

// delayGrants returns a handler that calls wait before each grant.
func delayGrants(site *mockSite, wait func()) fasthttp.RequestHandler {
	return func(exchange *fasthttp.RequestCtx) {
		if exchange.IsPost() {
			wait()
		}
		site.handleRequest(exchange)
	}
}

func TestPausedNodeDoesNotHoldAttempts(t *testing.T) {
	site := &mockSite{}
	generator := startGenerator(t, 200, 0.3, site.handleRequest, delayGrants(site, func() { <-t.Context().Done() }))
	waits := &generator.SendTraffic(5 * time.Second).Ordinary
	if longest := waits.GetPercentile(100); longest < 50*time.Millisecond || longest == InfiniteWait {
		t.Errorf("longest wait=%v, expected a response after one try timeout", longest)
	}
}

func TestBusyNodeGetsNoSecondTries(t *testing.T) {
	longtest.SkipByDefault(t)
	// This exceeds a busy machine's scheduling delays, during which the node is really silent.
	const tryTimeout = 500 * time.Millisecond
	var tryCount atomic.Int64
	generator := startGenerator(t, 50/tryTimeout.Seconds(), 10*tryTimeout.Seconds(), delayGrants(&mockSite{}, func() {
		if tryCount.Add(1)%10 == 0 {
			time.Sleep(2 * tryTimeout)
		}
	}))
	generator.config.TryTimeout = tryTimeout
	generator.SendTraffic(100 * tryTimeout)
	// The node stops responding after the last attempt, so the last slow tries are repeated.
	if attemptCount := int64(len(generator.config.Plan.Attempts)); tryCount.Load()-attemptCount > attemptCount/12 {
		t.Errorf("tries=%d for attempts=%d, of which a tenth were slow", tryCount.Load(), attemptCount)
	}
}

func TestPartsByShardCoverEachAttemptOnce(t *testing.T) {
	const partCount = 3
	source := startGenerator(t, 1000, 1, (&mockSite{}).handleRequest).config
	target := &Target{Cluster: &topology.Cluster{Sites: []topology.Site{{Name: "fra", ShardCount: 7}}}, RunID: "test"}
	attemptCount := 0
	for index := range partCount {
		for _, attempt := range target.MakePlan(source.Workload, workload.Part{Index: index, Count: partCount, IsByShard: true}).Attempts {
			attemptCount++
			if shard, err := target.Cluster.GetHomeShard(target.formatID(&attempt)); err != nil || shard.GetIndex()%partCount != index {
				t.Fatalf("part index=%d has an attempt of shard=%d, error=%v", index, shard, err)
			}
		}
	}
	if expected := len(source.Plan.Attempts); attemptCount != expected {
		t.Errorf("the parts have attemptCount=%d, expected %d", attemptCount, expected)
	}
}

func TestSlowResponsesCount(t *testing.T) {
	generator := startGenerator(t, 100, 0.2, delayGrants(&mockSite{}, func() { time.Sleep(400 * time.Millisecond) }))
	waits := &generator.SendTraffic(5 * time.Second).Ordinary
	if waits.UnansweredCount > 0 || waits.GetPercentile(1) < 390*time.Millisecond {
		t.Errorf("noResponseCount=%d shortest wait=%v, expected 0 and 400ms", waits.UnansweredCount, waits.GetPercentile(1))
	}
}

func TestAttemptsWithoutResponseWaitForeverAndBackOff(t *testing.T) {
	var tryCount atomic.Int64
	generator := startGenerator(t, 100, 0.2, func(exchange *fasthttp.RequestCtx) {
		if exchange.IsPost() {
			tryCount.Add(1)
		}
		exchange.Error(`{"code":"unavailable","reason":"overloaded"}`, http.StatusServiceUnavailable)
	})
	measurements := generator.SendTraffic(time.Second)
	attemptCount := int64(len(generator.config.Plan.Attempts))
	if waits := &measurements.Ordinary; waits.UnansweredCount != attemptCount || waits.GetPercentile(50) != InfiniteWait {
		t.Errorf("noResponseCount=%d, expected %d", waits.UnansweredCount, attemptCount)
	}
	if tryCount.Load() > 7*attemptCount || measurements.Seconds[0].Failures["overloaded"] < attemptCount {
		t.Errorf("tries=%d failures=%v for attempts=%d", tryCount.Load(), measurements.Seconds[0].Failures, attemptCount)
	}
}

func TestReadBackFindsLostResponses(t *testing.T) {
	for _, isForgetful := range []bool{false, true} {
		generator := startGenerator(t, 200, 0.1, (&mockSite{isForgetful: isForgetful}).handleRequest)
		generator.SendTraffic(5 * time.Second)
		if unverifiedIDCount, err := generator.ReadBack(t.Context(), time.Second); err != nil || unverifiedIDCount != 0 {
			t.Fatalf("unverifiedIDCount=%d err=%v", unverifiedIDCount, err)
		}
		summarizer := history.NewSummarizer(history.Options{})
		for _, calls := range generator.ListCalls() {
			summarizer.Add(calls)
		}
		if verdict := summarizer.Finish().Verdict; (verdict.GetError() != nil) != isForgetful || (verdict.Violations[history.NothingLost].Count > 0) != isForgetful {
			t.Errorf("isForgetful=%t: err=%v", isForgetful, verdict.GetError())
		}
	}
}

func TestPercentilesCountRequestsWithoutResponse(t *testing.T) {
	var waits, infinite Histogram
	for index := range 98 {
		waits.Record(time.Duration(index+1) * time.Microsecond)
	}
	infinite.Record(InfiniteWait)
	infinite.Record(InfiniteWait)
	waits.Merge(&infinite)
	for percent, expected := range map[float64]time.Duration{50: 50 * time.Microsecond, 98: 98 * time.Microsecond, 99: InfiniteWait} {
		if actual := waits.GetPercentile(percent); actual != expected {
			t.Errorf("p%v=%v, expected %v", percent, actual, expected)
		}
	}
}

// BenchmarkGeneratorLag sends 33,333 requests/s for 3 s to mock nodes in the same process.
func BenchmarkGeneratorLag(b *testing.B) {
	handler := (&mockSite{isForgetful: true}).handleRequest
	for b.Loop() {
		lag := &startGenerator(b, 33_333, 3, handler, handler, handler).SendTraffic(10 * time.Second).Lag
		b.ReportMetric(float64(lag.GetPercentile(50).Microseconds()), "p50-lag-µs")
		b.ReportMetric(float64(lag.GetPercentile(99).Microseconds()), "p99-lag-µs")
	}
}
