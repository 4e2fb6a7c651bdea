package node

import (
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/engine"
)

// maxRefusalDelay bounds the wait for a 503. With every connection in use, it also sets the highest
// rate of refusals.
const maxRefusalDelay = 2 * time.Second

// IsOverloaded reports whether new requests from a stream must be refused.
func (node *Node) IsOverloaded() bool {
	return node.pendingRequestCount.Load() >= node.streamLimit.Load()
}

// AdmitRequest reports whether the node has room for a client's request.
//
// Refusing a single request costs a third as much as serving it, so unpaced refusals would take all
// the CPU and starve the peer connections. Beyond half the rate of responses they are therefore
// delayed, which leaves their connections unread. See journal/admission-control.md.
func (node *Node) AdmitRequest() bool {
	limit := node.admissionLimit.Load()
	if node.pendingRequestCount.Load() < limit {
		return true
	}
	responseInterval := engine.NodeTargetLatency / time.Duration(limit)
	time.Sleep(node.refusals.reserveDelay(time.Since(node.startedAt), 2*responseInterval))
	return false
}

// refusalPacer spaces refusals. Unlike a token bucket, it forgets a backlog beyond maxRefusalDelay.
type refusalPacer struct {
	mutex  sync.Mutex
	nextAt time.Duration
}

// reserveDelay returns how long one refusal must wait. The next comes at least interval later.
func (pacer *refusalPacer) reserveDelay(now, interval time.Duration) time.Duration {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	delay := min(max(pacer.nextAt-now, 0), maxRefusalDelay)
	pacer.nextAt = now + delay + interval
	return delay
}
