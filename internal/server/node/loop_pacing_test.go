package node

import (
	"runtime"
	"testing"
	"time"
)

// The test asserts only a lower bound, which a busy machine cannot violate.
func TestLoopWaitsForTheIterationInterval(t *testing.T) {
	t.Parallel()
	const interval = 200 * time.Millisecond
	node, _, _ := startTestNode(t, 0)
	for name, addEvent := range map[string]func(enqueue func(*events)){
		"inline iteration": func(enqueue func(*events)) { node.addAndRun(enqueue) },
		"goroutine of Run": node.inbox.addAndWake,
	} {
		for isOwner := false; !isOwner; runtime.Gosched() {
			_, isOwner = node.inbox.add(func(*events) {})
		}
		node.iterationInterval = interval
		previousStart, started := node.clock.lastReadAt, make(chan time.Time, 1)
		if !node.inbox.release() {
			node.inbox.passOwnership()
		}
		addEvent(func(queued *events) { queued.callbacks = append(queued.callbacks, func() { started <- time.Now() }) })
		if elapsed := (<-started).Sub(previousStart); elapsed < interval {
			t.Errorf("%s: elapsed=%v, expected at least interval=%v", name, elapsed, interval)
		}
	}
}
