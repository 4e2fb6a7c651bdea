package engine

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// queueModel is a first-in, first-out server behind an admission, stepped every millisecond.
type queueModel struct {
	admission    admission
	now          time.Duration
	arrivalTimes []time.Duration
}

// runFor offers and serves the given numbers of calls per millisecond.
func (model *queueModel) runFor(duration time.Duration, offeredCount, servedCount int) (refusalCount, responseCount int, maxLatency time.Duration) {
	for end := model.now + duration; model.now < end; model.now += time.Millisecond {
		for range min(servedCount, len(model.arrivalTimes)) {
			latency := model.now - model.arrivalTimes[0]
			model.arrivalTimes = model.arrivalTimes[1:]
			model.admission.observeResponse(model.now, latency, NodeTargetLatency, len(model.arrivalTimes))
			responseCount, maxLatency = responseCount+1, max(maxLatency, latency)
		}
		for range offeredCount {
			if len(model.arrivalTimes) < model.admission.getLimit(model.now) {
				model.arrivalTimes = append(model.arrivalTimes, model.now)
			} else {
				refusalCount++
			}
		}
	}
	return refusalCount, responseCount, maxLatency
}

func TestOverloadKeepsGoodputAndBoundsLatency(t *testing.T) {
	for _, capacity := range []int{3, 30, 300} {
		var model queueModel
		model.runFor(2*time.Second, 3*capacity, capacity)
		_, responseCount, maxLatency := model.runFor(10*time.Second, 3*capacity, capacity)
		if responseCount != 10_000*capacity || maxLatency > 2*NodeTargetLatency {
			t.Errorf("capacity=%d per ms: responseCount=%d maxLatency=%v", capacity, responseCount, maxLatency)
		}
		model.runFor(admissionResetDelay+time.Second, capacity/2, capacity)
		if limit := model.admission.getLimit(model.now); limit != maxActiveCalls {
			t.Errorf("capacity=%d per ms: limit=%d after the overload, expected none", capacity, limit)
		}
	}
}

func TestFailoverRefusesNothing(t *testing.T) {
	var model queueModel
	for range 5 {
		stalledCount, _, _ := model.runFor(500*time.Millisecond, 10, 0)
		if recoveredCount, _, _ := model.runFor(time.Second, 10, 200); stalledCount+recoveredCount > 0 {
			t.Fatalf("refusalCount=%d at time=%v, expected 0", stalledCount+recoveredCount, model.now)
		}
	}
}

// The tokens of newRefusalCounter's callers.
const slowToken, healthyToken = 0, 1

// newRefusalCounter returns an engine whose peers never respond, and its retryable responses by token.
func newRefusalCounter(t *testing.T) (engine *Engine, refusalCounts map[uint64]int) {
	refusalCounts = map[uint64]int{}
	engine, err := New(Config{
		Cluster: apitest.NewCluster(3, "fra", "iad", "sin"), FS: disk.NewMemoryFS(), Executor: &disk.QueueExecutor{},
		Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
		Respond: func(token uint64, response *protocol.Response) {
			if response.Code.IsRetryable() {
				refusalCounts[token]++
			}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	return engine, refusalCounts
}

func TestUnresponsiveSiteLeavesSlotsForOthers(t *testing.T) {
	engine, refusalCounts := newRefusalCounter(t)
	for index := range MaxCalls {
		engine.Submit(Time{}, slowToken, &protocol.Request{Operation: protocol.OperationRelease, ID: fmt.Sprint("@iad:", index)})
	}
	for range 1000 {
		engine.Submit(Time{}, healthyToken, &protocol.Request{Operation: protocol.OperationRelease, ID: "@sin:1"})
	}
	if pendingCount := len(engine.router.calls); refusalCounts[healthyToken] != 0 || pendingCount >= engine.GetAdmissionLimit() {
		t.Errorf("refusalCounts=%v pendingCount=%d nodeLimit=%d, expected room for the healthy shard", refusalCounts, pendingCount, engine.GetAdmissionLimit())
	}
}

// A release does not name its pool, so only the leader's report can attribute it.
func TestParkedCallsOfOnePoolLeaveSlotsForOthers(t *testing.T) {
	engine, refusalCounts := newRefusalCounter(t)
	parkReleases := func(token uint64, pool string, count int) {
		for range count {
			engine.Submit(Time{}, token, &protocol.Request{Operation: protocol.OperationRelease, ID: "@iad:1"})
			engine.packets.flush(func(to topology.NodeID, packet *protocol.Packet) {
				for _, forwarded := range packet.Requests {
					engine.router.handleResponse(to, &protocol.ForwardedResponse{CallID: forwarded.CallID, ParkedPool: pool})
				}
			})
		}
	}
	parkReleases(slowToken, "blocked", MaxCalls)
	parkReleases(healthyToken, "healthy", 1000)
	if refusalCounts[slowToken] != MaxCalls-maxParkedCalls/2 || refusalCounts[healthyToken] != 0 {
		t.Errorf("refusalCounts=%v, expected %d for the blocked pool only", refusalCounts, MaxCalls-maxParkedCalls/2)
	}
}

func TestSlowShardIsShedWithoutAffectingOthers(t *testing.T) {
	engine, refusalCounts := newRefusalCounter(t)
	submitGrants := func(now time.Duration, token uint64, id string, count int) {
		for range count {
			engine.Submit(Time{Monotonic: now}, token, &protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: "show", Quantity: 1})
		}
	}
	// The slow shard responds to its first call at once, three after a second, and has a backlog.
	const backlogCount = 200
	submitGrants(0, slowToken, "@iad:1", 4+backlogCount)
	for slot, now := range []time.Duration{time.Millisecond, time.Second, time.Second, time.Second + admissionWindow} {
		response := protocol.ForwardedResponse{CallID: engine.router.calls[slot].id, Response: protocol.Response{Code: protocol.CodeOK}}
		engine.Receive(Time{Monotonic: now}, 0, &protocol.Packet{Responses: []protocol.ForwardedResponse{response}})
	}
	submitGrants(2*time.Second, slowToken, "@iad:1", 1000)
	submitGrants(2*time.Second, healthyToken, "@sin:1", 1000)
	engine.Submit(Time{Monotonic: 2 * time.Second}, healthyToken, &protocol.Request{Operation: protocol.OperationConfirm, ID: "@iad:1"})
	if refusalCounts[slowToken] != 1000+backlogCount-minAdmissionLimit || refusalCounts[healthyToken] != 0 || engine.GetAdmissionLimit() != maxActiveCalls {
		t.Errorf("refusalCounts=%v nodeLimit=%d, expected refusals only for the grants of the slow shard", refusalCounts, engine.GetAdmissionLimit())
	}
}

func TestFewSlowCallsSetNoLimit(t *testing.T) {
	var admission admission
	admission.observeResponse(0, time.Millisecond, NodeTargetLatency, 0)
	for now := time.Duration(0); now < time.Second; now += admissionWindow {
		admission.observeResponse(now, time.Second, NodeTargetLatency, 3)
	}
	if limit := admission.getLimit(time.Second); limit != maxActiveCalls {
		t.Errorf("limit=%d, expected %d", limit, maxActiveCalls)
	}
}
