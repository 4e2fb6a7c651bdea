package node

import (
	"sync"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/engine"
)

// maxPendingRequests bounds the requests that clients have in progress at one node.
const maxPendingRequests = engine.MaxCalls

// maxInlineRequests is the largest group for which a stream's reader runs the loop itself. A busier stream
// has more to parse meanwhile.
const maxInlineRequests = 16

// submission is one call of Execute, Submit or SubmitObserved.
type submission struct {
	requests  []protocol.Request
	responses []protocol.Response
	// completed receives each completed index if the caller streams. Otherwise done receives one value.
	completed      chan<- int
	done           chan struct{}
	remainingCount int
	connection     engine.Connection
	// observed replaces both channels. Its owner reuses it after the last response, so wakeup is a copy.
	observed *protocol.Submission
	wakeup   protocol.Wakeup
}

var submissionPool = sync.Pool{New: func() any { return &submission{done: make(chan struct{}, 1)} }}

// Execute blocks until responses[i] holds the result of requests[i] for every i.
func (node *Node) Execute(requests []protocol.Request, responses []protocol.Response) {
	if len(requests) == 0 {
		return
	}
	pooled := submissionPool.Get().(*submission)
	pooled.requests, pooled.responses = requests, responses
	node.enqueue(pooled)
	<-pooled.done
	pooled.requests, pooled.responses = nil, nil
	submissionPool.Put(pooled)
}

// Submit waits for no response. For every i, it sets responses[i] and then sends i on completed, whose
// capacity must be at least len(requests).
func (node *Node) Submit(requests []protocol.Request, responses []protocol.Response, completed chan<- int) {
	node.enqueue(&submission{requests: requests, responses: responses, completed: completed})
}

// SubmitObserved waits for no response, and reports each to the submission's observer.
func (node *Node) SubmitObserved(observed *protocol.Submission) {
	node.enqueue(&submission{requests: observed.Requests, responses: observed.Responses, observed: observed, wakeup: observed.Wakeup})
}

func (node *Node) enqueue(added *submission) {
	added.remainingCount, added.connection = len(added.requests), engine.Connection{}
	if node.pendingRequestCount.Add(int64(len(added.requests))) > maxPendingRequests {
		node.rejectAll(added, protocol.CodeOverloaded)
	} else if !node.addSubmission(added) {
		node.rejectAll(added, protocol.CodeHomeUnreachable)
	}
}

// addSubmission reports false if the loop has ended.
func (node *Node) addSubmission(added *submission) bool {
	enqueue := func(queued *events) { queued.submissions = append(queued.submissions, added) }
	if added.observed == nil || len(added.requests) <= maxInlineRequests {
		return node.addAndRun(enqueue)
	}
	isAdded, isOwner := node.inbox.add(enqueue)
	if isOwner {
		node.inbox.passOwnership()
	}
	return isAdded
}

func (node *Node) rejectAll(rejected *submission, code protocol.Code) {
	for index := range len(rejected.requests) {
		node.complete(pendingRequest{rejected, index}, &protocol.Response{Code: code})
	}
	rejected.wakeup.Signal()
}

// completeOnLoop leaves the wakeup of a stream's writer to signalWakeups.
func (node *Node) completeOnLoop(pending pendingRequest, response *protocol.Response) {
	if wakeup, count := pending.submission.wakeup, len(node.wakeups); wakeup != nil && (count == 0 || node.wakeups[count-1] != wakeup) {
		node.wakeups = append(node.wakeups, wakeup)
	}
	node.complete(pending, response)
}

func (node *Node) signalWakeups() {
	for _, wakeup := range node.wakeups {
		wakeup.Signal()
	}
	node.wakeups = node.wakeups[:0]
}

// pendingRequest is one request of a submission.
type pendingRequest struct {
	submission *submission
	index      int
}

func (node *Node) complete(pending pendingRequest, response *protocol.Response) {
	owner := pending.submission
	owner.responses[pending.index] = *response
	node.pendingRequestCount.Add(-1)
	if owner.observed != nil {
		owner.observed.Observer.ObserveResponse(pending.index)
	} else if owner.completed != nil {
		owner.completed <- pending.index
	} else if owner.remainingCount--; owner.remainingCount == 0 {
		owner.done <- struct{}{}
	}
}

// pendingTable maps the engine's tokens to requests. Only the loop uses it.
type pendingTable struct {
	slots      []pendingRequest
	freeTokens []uint64
}

func (table *pendingTable) add(pending pendingRequest) (token uint64) {
	if lastIndex := len(table.freeTokens) - 1; lastIndex >= 0 {
		token, table.freeTokens = table.freeTokens[lastIndex], table.freeTokens[:lastIndex]
		table.slots[token] = pending
		return token
	}
	table.slots = append(table.slots, pending)
	return uint64(len(table.slots) - 1)
}

func (table *pendingTable) remove(token uint64) pendingRequest {
	pending := table.slots[token]
	table.slots[token] = pendingRequest{}
	table.freeTokens = append(table.freeTokens, token)
	return pending
}

// failPendingRequests responds to the requests of an engine that has stopped. They may have committed.
func (node *Node) failPendingRequests() {
	for _, pending := range node.pending.slots {
		if pending.submission != nil {
			node.completeOnLoop(pending, &protocol.Response{Code: protocol.CodeTimeout})
		}
	}
	node.pending = pendingTable{}
	node.signalWakeups()
}
