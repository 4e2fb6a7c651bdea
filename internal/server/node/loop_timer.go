package node

import "time"

// loopTimer calls expire at the engine's next deadline. Most deadlines are timeouts that move back before they are due.
type loopTimer struct {
	expire   func()
	timer    *time.Timer
	deadline time.Duration
}

func (t *loopTimer) setDeadline(now, deadline time.Duration) {
	switch {
	case t.deadline <= now || deadline > t.deadline:
		// After a Reset to a later time, the runtime would still wake a thread at the earlier one. Adding a new
		// timer removes the stopped one from its heap.
		t.stop()
		t.timer = time.AfterFunc(deadline-now, t.expire)
	case deadline < t.deadline:
		t.timer.Reset(deadline - now)
	}
	t.deadline = deadline
}

func (t *loopTimer) stop() {
	if t.deadline = 0; t.timer != nil {
		t.timer.Stop()
	}
}
