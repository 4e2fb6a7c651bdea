package node

import (
	"runtime"
	"sync"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/engine"
)

// maxPendingRequests bounds the requests that clients have in progress at one node.
const maxPendingRequests = engine.MaxCalls

// maxInlineRequests is the largest group for which a stream's reader runs the loop itself. A busier stream
// has more to parse meanwhile.
const maxInlineRequests = 16

// submission is one call of Execute, Submit or SubmitObserved. It is the observer of its own group.
type submission struct {
	group          protocol.Submission
	node           *Node
	remainingCount int
	// The responses go to observer or to completed, if either is set. Otherwise done receives one value after the last.
	observer  protocol.Observer
	completed chan<- int
	done      chan struct{}
}

var submissionPool = sync.Pool{New: func() any { return &submission{done: make(chan struct{}, 1)} }}

func (node *Node) takeSubmission(group protocol.Submission) *submission {
	taken := submissionPool.Get().(*submission)
	taken.group, taken.node, taken.remainingCount, taken.observer = group, node, len(group.Requests), group.Observer
	taken.group.Observer = taken
	return taken
}

func (submitted *submission) recycle() {
	*submitted = submission{done: submitted.done}
	submissionPool.Put(submitted)
}

// Execute blocks until responses[i] holds the result of requests[i] for every i.
func (node *Node) Execute(requests []protocol.Request, responses []protocol.Response) {
	if len(requests) == 0 {
		return
	}
	submitted := node.takeSubmission(protocol.Submission{Requests: requests, Responses: responses, HoldsConnection: true})
	node.enqueue(submitted)
	<-submitted.done
	submitted.recycle()
}

// Submit waits for no response. For every i, it sets responses[i] and then sends i on completed, whose
// capacity must be at least len(requests).
func (node *Node) Submit(requests []protocol.Request, responses []protocol.Response, completed chan<- int) {
	if len(requests) == 0 {
		return
	}
	submitted := node.takeSubmission(protocol.Submission{Requests: requests, Responses: responses, HoldsConnection: true})
	submitted.completed = completed
	node.enqueue(submitted)
}

// SubmitObserved waits for no response, and reports them to the observer of group, which has at least one request.
func (node *Node) SubmitObserved(group *protocol.Submission) {
	node.enqueue(node.takeSubmission(*group))
}

func (node *Node) enqueue(added *submission) {
	if node.pendingRequestCount.Add(int64(added.remainingCount)) > maxPendingRequests {
		added.rejectAll(protocol.CodeOverloaded)
	} else if !node.addSubmission(added) {
		added.rejectAll(protocol.CodeHomeUnreachable)
	}
}

// addSubmission reports false if the loop has ended.
func (node *Node) addSubmission(added *submission) bool {
	enqueue := func(queued *events) { queued.submissions = append(queued.submissions, added) }
	if added.observer == nil || added.remainingCount <= maxInlineRequests {
		return node.addAndRun(enqueue)
	}
	isAdded, isOwner := node.inbox.add(enqueue)
	if isOwner {
		node.inbox.passOwnership()
	}
	return isAdded
}

// rejectAll ends a submission that no engine has.
func (submitted *submission) rejectAll(code protocol.Code) {
	indexes, wakeup := make([]int, submitted.remainingCount), submitted.group.Wakeup
	for index := range indexes {
		indexes[index], submitted.group.Responses[index] = index, protocol.Response{Code: code}
	}
	submitted.deliverResponses(indexes)
	wakeup.Signal()
}

func (submitted *submission) ObserveParked(index int) {
	if submitted.observer != nil {
		submitted.observer.ObserveParked(index)
	}
}

func (submitted *submission) ObserveForwarded(index int, leader topology.NodeID) {
	if submitted.observer != nil {
		submitted.observer.ObserveForwarded(index, leader)
	}
}

// ObserveResponses leaves the wakeup of a stream's writer to signalWakeups.
func (submitted *submission) ObserveResponses(indexes []int) {
	for _, index := range indexes {
		routing := &submitted.group.Responses[index].Routing
		routing.Load = adjustLoad(routing.Load, runtime.NumCPU())
	}
	node := submitted.node
	if wakeup, count := submitted.group.Wakeup, len(node.wakeups); wakeup != nil && (count == 0 || node.wakeups[count-1] != wakeup) {
		node.wakeups = append(node.wakeups, wakeup)
	}
	submitted.deliverResponses(indexes)
}

func (submitted *submission) deliverResponses(indexes []int) {
	submitted.node.pendingRequestCount.Add(-int64(len(indexes)))
	submitted.remainingCount -= len(indexes)
	switch {
	case submitted.observer != nil:
		submitted.observer.ObserveResponses(indexes)
	case submitted.completed != nil:
		for _, index := range indexes {
			submitted.completed <- index
		}
	case submitted.remainingCount == 0:
		submitted.done <- struct{}{}
		return // Execute recycles it.
	}
	if submitted.remainingCount == 0 {
		submitted.recycle()
	}
}

func (node *Node) signalWakeups() {
	for _, wakeup := range node.wakeups {
		wakeup.Signal()
	}
	node.wakeups = node.wakeups[:0]
}
