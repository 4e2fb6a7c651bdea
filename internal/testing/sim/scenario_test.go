package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

const showPool = "show"

// scenario is a ready cluster with one pool.
type scenario struct {
	*Simulator
	t testing.TB
}

func newScenario(t *testing.T, config Config, limit int64) *scenario {
	t.Helper()
	scenario := newEmptyScenario(t, config)
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: limit})
	return scenario
}

// newEmptyScenario leaves it to the caller to create the pool.
func newEmptyScenario(t *testing.T, config Config) *scenario {
	t.Helper()
	config.Trace = openTrace(t)
	scenario := &scenario{New(config), t}
	// A violation stops the simulated time, after which a test's own assertions may hold vacuously.
	t.Cleanup(func() {
		if err := scenario.GetError(); err != nil && !t.Failed() {
			t.Error(err)
		}
		scenario.Simulator = nil // A finished test still references this function, and with it every simulated disk.
	})
	scenario.WaitUntilReady()
	return scenario
}

// runSeeds runs a parallel subtest for each seed below seedCount, or for a sample of them.
func runSeeds(t *testing.T, seedCount uint64, runSeed func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range longtest.SampleSeeds(seedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed)
		})
	}
}

func makeGrant(id string, quantity int64) protocol.Request {
	return protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: showPool, Quantity: quantity}
}

func makeHold(id string, quantity int64, ttl time.Duration) protocol.Request {
	request := makeGrant(id, quantity)
	request.TTLMillis = ttl.Milliseconds()
	return request
}

func makeAdjustment(id string, delta int64) protocol.Request {
	return protocol.Request{Operation: protocol.OperationAdjust, ID: id, Pool: showPool, Quantity: delta}
}

func makeRelease(id, releaseID string, quantity int64) protocol.Request {
	return protocol.Request{Operation: protocol.OperationRelease, ID: id, ReleaseID: releaseID, Quantity: quantity}
}

// require ends the test at a violation, or if condition is false.
func (scenario *scenario) require(condition bool, format string, arguments ...any) {
	scenario.t.Helper()
	if err := scenario.GetError(); err != nil {
		scenario.t.Fatal(err)
	}
	if !condition {
		scenario.t.Fatalf("seed=%d time=%v: %s", scenario.config.Seed, scenario.GetTime(), fmt.Sprintf(format, arguments...))
	}
}

// expectViolation consumes the run's violation, whose message must contain text.
func (scenario *scenario) expectViolation(text string) {
	scenario.t.Helper()
	if err := scenario.GetError(); err == nil || !strings.Contains(err.Error(), text) {
		scenario.t.Fatalf("err=%v, expected a violation with text=%q", err, text)
	}
	scenario.err = nil
}

// expectCode retries a request at a site until its response is final, and compares that.
func (scenario *scenario) expectCode(expected protocol.Code, siteIndex int, request protocol.Request) *Call {
	scenario.t.Helper()
	call := scenario.Execute(siteIndex, request)
	scenario.require(call.Response.Code == expected, "%v, expected %s", call, codeNames[expected])
	return call
}

// submitOnce sends a request to one node without retries, and waits for the response.
func (scenario *scenario) submitOnce(node topology.NodeID, request protocol.Request) *Call {
	call := scenario.Submit(node, request, nil)
	scenario.WaitForResponses(call)
	return call
}

func (scenario *scenario) expectUnits(allocated, held int64) {
	scenario.t.Helper()
	totals := scenario.GetTotals(showPool)
	scenario.require(totals.Allocated == allocated && totals.Held == held, "totals=%+v, expected allocated=%d held=%d", totals, allocated, held)
}

// runArrivals calls send at Poisson times for duration, and waits for the responses to its calls.
func (scenario *scenario) runArrivals(meanInterval, duration time.Duration, send func() *Call) (calls []*Call) {
	for end := scenario.GetTime() + duration; scenario.GetTime() < end && scenario.GetError() == nil; {
		calls = append(calls, send())
		scenario.RunFor(drawExponential(scenario.GetRandom(), meanInterval))
	}
	scenario.WaitForResponses(calls...)
	scenario.require(len(calls) > 0, "no call arrived in duration=%v", duration)
	return calls
}

func (scenario *scenario) finish() {
	scenario.t.Helper()
	if err := scenario.Finish(); err != nil {
		scenario.t.Fatal(err)
	}
}

func selectCalls(calls []*Call, code protocol.Code) []*Call {
	return slices.DeleteFunc(slices.Clone(calls), func(call *Call) bool { return call.Response.Code != code })
}

// getWaitQuantile panics unless there are calls and each has a response, so that no bound holds vacuously.
func getWaitQuantile(calls []*Call, quantile float64) time.Duration {
	if noResponseCount := len(selectCalls(calls, 0)); len(calls) == 0 || noResponseCount > 0 {
		panic(fmt.Sprintf("quantile=%v is undefined for callCount=%d with noResponseCount=%d", quantile, len(calls), noResponseCount))
	}
	var waits []time.Duration
	for _, call := range calls {
		waits = append(waits, call.GetWait())
	}
	slices.Sort(waits)
	return waits[max(1, int(math.Ceil(quantile*float64(len(waits)))))-1]
}
