package loadgen

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/valyala/fasthttp"
)

// retryFixture sends one attempt to a site of two nodes. Node 1 has no connection until a test allows
// it, so the first try that is sent goes to node 0.
type retryFixture struct {
	generator *Generator
	// tryCount counts the tries that node 0 has received.
	tryCount atomic.Int64
}

// newRetryFixture makes node 0 call handleFirstTry for its first try, and grant the later ones.
func newRetryFixture(t *testing.T, handleFirstTry func(*retryFixture, *fasthttp.RequestCtx)) *retryFixture {
	fixture, site := &retryFixture{}, &mockSite{}
	fixture.generator = startGenerator(t, 1000, 0.1, func(exchange *fasthttp.RequestCtx) {
		if exchange.IsPost() && fixture.tryCount.Add(1) == 1 {
			handleFirstTry(fixture, exchange)
		} else {
			site.handleRequest(exchange)
		}
	}, site.handleRequest)
	plan := fixture.generator.config.Plan
	plan.Attempts = plan.Attempts[:1]
	fixture.denyConnections(1, time.Hour)
	return fixture
}

// denyConnections leaves a node without a connection for duration, which replaces an earlier one.
func (fixture *retryFixture) denyConnections(nodeIndex int, duration time.Duration) {
	pool := fixture.generator.driver.(*httpDriver).pools[0][nodeIndex]
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.idle, pool.nextDialAt = nil, time.Now().Add(duration)
}

func (fixture *retryFixture) measureWait() time.Duration {
	return fixture.generator.SendTraffic(5 * time.Second).Ordinary.GetPercentile(100)
}

func TestRetrySkipsUnresponsiveNode(t *testing.T) {
	fixture := newRetryFixture(t, func(fixture *retryFixture, _ *fasthttp.RequestCtx) {
		fixture.denyConnections(1, 300*time.Millisecond)
		<-t.Context().Done()
	})
	if wait := fixture.measureWait(); wait == InfiniteWait || fixture.tryCount.Load() != 1 {
		t.Errorf("wait=%v and tryCount=%d at the unresponsive node, expected a response and 1", wait, fixture.tryCount.Load())
	}
}

func TestUnsentTriesDoNotLengthenTimeout(t *testing.T) {
	fixture := newRetryFixture(t, func(fixture *retryFixture, _ *fasthttp.RequestCtx) {
		fixture.denyConnections(1, 0)
		<-t.Context().Done()
	})
	fixture.denyConnections(0, 200*time.Millisecond)
	if wait := fixture.measureWait(); wait >= maxTryTimeout {
		t.Errorf("wait=%v, expected less than maxTryTimeout=%v", wait, maxTryTimeout)
	}
}

func TestUnresponsiveNodeIsRetriedAfterItResponds(t *testing.T) {
	fixture := newRetryFixture(t, func(_ *retryFixture, exchange *fasthttp.RequestCtx) {
		time.Sleep(300 * time.Millisecond)
		exchange.Error(`{"code":"unavailable","reason":"timeout"}`, http.StatusServiceUnavailable)
	})
	if fixture.measureWait() == InfiniteWait {
		t.Errorf("no response after tryCount=%d at the only node that is up", fixture.tryCount.Load())
	}
}
