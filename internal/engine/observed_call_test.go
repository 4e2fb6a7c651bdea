package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

type recordingObserver struct {
	protocol.Observer
	events []string
}

func (observer *recordingObserver) ObserveParked(index int) {
	observer.events = append(observer.events, fmt.Sprint(index, " parked"))
}

func (observer *recordingObserver) ObserveForwarded(index int, leader topology.NodeID) {
	observer.events = append(observer.events, fmt.Sprint(index, " forwarded to ", leader))
}

func TestObservedCallsReportProgressAndHaveTheirOwnTimeouts(t *testing.T) {
	engine, refusalCounts := newRefusalCounter(t)
	observer := &recordingObserver{}
	submission := &protocol.Submission{
		Requests: slices.Repeat([]protocol.Request{{Operation: protocol.OperationCancel, ID: "@fra/1:a"}}, 3),
		Timeouts: []time.Duration{scanInterval, 0, 0}, Observer: observer,
	}
	for index := range submission.Requests {
		engine.SubmitObserved(Time{}, uint64(index), submission, index)
	}
	callID := engine.router.calls[2].id
	engine.Receive(Time{Monotonic: scanInterval}, 1, &protocol.Packet{Responses: []protocol.ForwardedResponse{
		{CallID: callID, ParkedPool: "show"}, {CallID: callID, Response: protocol.Response{Code: protocol.CodeOK}},
	}})
	engine.router.advance()
	if expected := []string{"2 parked", "2 forwarded to 1"}; !slices.Equal(observer.events, expected) || len(refusalCounts) != 1 || refusalCounts[0] != 1 {
		t.Errorf("got events=%q and refusalCounts=%v: expected events=%q and a timeout of call 0 only", observer.events, refusalCounts, expected)
	}
}
