package protocol

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/wakeup"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Submission is a group of requests that arrived together. The engine uses it until it has reported the last response.
type Submission struct {
	Requests  []Request
	Responses []Response
	// Timeouts is nil, or has an element for each request. One that is not 0 shortens the node's own timeout.
	Timeouts []time.Duration
	// HoldsConnection is set if a client's connection is occupied until the last response.
	HoldsConnection bool
	Observer        Observer
	// Wakeup is signalled after each loop iteration that set a response, so that its responses share a packet.
	Wakeup Wakeup
}

// Observer follows the requests of a Submission by index. Its methods run on the event loop, and must not block.
type Observer interface {
	// ObserveParked reports that the request waits for its pool's rights or leases, and not for its shard.
	ObserveParked(index int)
	// ObserveForwarded precedes the response to a request that another node of this site decided.
	ObserveForwarded(index int, leader topology.NodeID)
	// ObserveResponses is the last call for the requests at indexes, whose Responses are set. It must not keep indexes.
	ObserveResponses(indexes []int)
}

// Wakeup wakes the goroutine that sends the responses of a Submission.
type Wakeup = wakeup.Channel
