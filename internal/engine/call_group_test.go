package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

type recordingObserver struct{ events []string }

func (observer *recordingObserver) ObserveParked(index int) {
	observer.events = append(observer.events, fmt.Sprint(index, " parked"))
}

func (observer *recordingObserver) ObserveForwarded(index int, leader topology.NodeID) {
	observer.events = append(observer.events, fmt.Sprint(index, " forwarded to ", leader))
}

func (observer *recordingObserver) ObserveResponses(indexes []int) {
	observer.events = append(observer.events, fmt.Sprint(indexes, " completed"))
}

func (observer *recordingObserver) assertEvents(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(observer.events, expected) {
		t.Errorf("got events=%q, expected %q", observer.events, expected)
	}
	observer.events = nil
}

func makeSubmission(request protocol.Request, count int) (*protocol.Submission, *recordingObserver) {
	observer := &recordingObserver{}
	return &protocol.Submission{Requests: slices.Repeat([]protocol.Request{request}, count), Responses: make([]protocol.Response, count), Observer: observer}, observer
}

func advanceEngine(t *testing.T, engine *Engine, now time.Duration) (sent []protocol.ForwardedRequest) {
	t.Helper()
	engine.config.Send = func(_ topology.NodeID, packet *protocol.Packet) { sent = append(sent, packet.Requests...) }
	if err := engine.Advance(Time{Monotonic: now}); err != nil {
		t.Fatal(err)
	}
	return sent
}

func TestCallsOfAGroupReportProgressAndWaitForNoOther(t *testing.T) {
	engine, _ := newRefusalCounter(t)
	submission, observer := makeSubmission(protocol.Request{Operation: protocol.OperationCancel, ID: "@fra/1:a"}, 4)
	submission.Timeouts = []time.Duration{scanInterval, 0, 0, 0}
	engine.SubmitGroup(Time{}, submission)
	sent, success := advanceEngine(t, engine, 0), protocol.Response{Code: protocol.CodeOK}
	engine.Receive(Time{Monotonic: scanInterval}, 1, &protocol.Packet{Responses: []protocol.ForwardedResponse{
		{CallID: sent[1].CallID, ParkedPool: "show"}, {CallID: sent[2].CallID, ParkedPool: "show"},
		{CallID: sent[2].CallID, Response: success}, {CallID: sent[3].CallID, Response: success},
	}})
	advanceEngine(t, engine, scanInterval)
	observer.assertEvents(t, "1 parked", "2 parked", "2 forwarded to 1", "3 forwarded to 1", "[2 3 0] completed")
	engine.Receive(Time{Monotonic: scanInterval}, 1, &protocol.Packet{Responses: []protocol.ForwardedResponse{{CallID: sent[1].CallID, Response: success}}})
	observer.assertEvents(t, "1 forwarded to 1", "[1] completed")
	if expected := []protocol.Response{{Code: protocol.CodeTimeout}, success, success, success}; !slices.Equal(submission.Responses, expected) {
		t.Errorf("got responses=%+v, expected %+v", submission.Responses, expected)
	}
}

// A stream reuses a group's memory for other calls as soon as it has the responses.
func TestDetachedConfirmOutlivesItsGroup(t *testing.T) {
	engine, _ := newRefusalCounter(t)
	submission, _ := makeSubmission(protocol.Request{Operation: protocol.OperationConfirm, ID: "@fra/1:a"}, 1)
	submission.Timeouts = []time.Duration{scanInterval}
	engine.SubmitGroup(Time{}, submission)
	advanceEngine(t, engine, 0)
	advanceEngine(t, engine, scanInterval)
	submission.Requests[0] = protocol.Request{Operation: protocol.OperationRelease, ID: "@fra/1:other"}
	sent := advanceEngine(t, engine, 2*scanInterval)
	if len(sent) != 1 || sent[0].Request.ID != "@fra/1:a" || sent[0].Request.Operation != protocol.OperationConfirm {
		t.Errorf("got requests=%+v, expected the detached confirm", sent)
	}
}

func TestStoppedEngineRespondsToEachCallOnce(t *testing.T) {
	engine, _ := newRefusalCounter(t)
	submission, observer := makeSubmission(protocol.Request{Operation: protocol.OperationCancel, ID: "@fra/1:a"}, 3)
	submission.Requests[1].ID = "@unknown:a"
	engine.SubmitGroup(Time{}, submission)
	engine.AbandonCalls()
	engine.AbandonCalls()
	observer.assertEvents(t, "[1 0 2] completed")
	if submission.Responses[0].Code != protocol.CodeTimeout || submission.Responses[2].Code != protocol.CodeTimeout {
		t.Errorf("got responses=%+v, expected timeouts for the forwarded calls", submission.Responses)
	}
}
