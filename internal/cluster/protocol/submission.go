package protocol

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/wakeup"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Submission is a group of requests from a client's stream. Its slices have one length.
type Submission struct {
	Requests  []Request
	Responses []Response
	// Timeouts shorten the node's own timeout, unless they are 0.
	Timeouts []time.Duration
	Observer Observer
	// Wakeup is signalled after each loop iteration that set a response, so that its responses share a packet.
	Wakeup Wakeup
}

// Observer follows the requests of a Submission by index. Its methods run on the event loop, and must not block.
type Observer interface {
	// ObserveParked reports that the request waits for its pool's rights or leases, and not for its shard.
	ObserveParked(index int)
	// ObserveForwarded precedes the response to a request that another node of this site decided.
	ObserveForwarded(index int, leader topology.NodeID)
	// ObserveResponse is the last call for a request. Responses[index] is set.
	ObserveResponse(index int)
}

// Wakeup wakes the goroutine that sends the responses of a Submission.
type Wakeup = wakeup.Channel
