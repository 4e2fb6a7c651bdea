package shard

import "time"

type tickKind int

const (
	tickNone tickKind = iota
	tickOrdinary
	// tickIdle is a tick in which idle leaders take part too.
	tickIdle
)

// ticker holds a node's clocks, and schedules its ticks.
type ticker struct {
	now time.Duration
	// clock drives the failure detectors. It omits the time for which this process was stalled, during
	// which it could not hear its peers.
	clock     time.Duration
	nextTick  time.Duration
	tickDueAt time.Duration // nextTick as a value of now.
	// nextIdleTick is a value of now, because followers count this process's stalls.
	nextIdleTick time.Duration
	// tickDelays shows stalls of this process that peers miss, because they write nothing or stall at the same time.
	tickDelays latencyWindow
}

func (t *ticker) advanceClock(now time.Duration) {
	if now > t.now {
		t.clock += min(now-t.now, max(timeouts.tick, t.nextTick-t.clock)+timeouts.tickDelay)
		t.now = now
	}
}

// popTick returns the tick that is due, and schedules the next.
func (t *ticker) popTick() tickKind {
	if t.clock < t.nextTick {
		return tickNone
	}
	// A stall counts twice if it has skipped a tick. One stall, however long, then moves no quantile.
	delay := t.now - t.tickDueAt
	for range min(1+delay/timeouts.tick, 2) {
		t.tickDelays.addSample(delay)
	}
	t.setNextTick(t.clock + timeouts.tick)
	if t.now < t.nextIdleTick-timeouts.tick/2 {
		return tickOrdinary
	}
	t.nextIdleTick = t.now + timeouts.idleTick
	return tickIdle
}

// setIdle skips the ordinary ticks while isIdle is set.
func (t *ticker) setIdle(isIdle bool) {
	if isIdle {
		t.setNextTick(t.clock + t.nextIdleTick - t.now)
	} else if t.nextTick > t.clock+timeouts.tick {
		t.setNextTick(t.clock + timeouts.tick)
	}
}

func (t *ticker) setNextTick(at time.Duration) { t.nextTick, t.tickDueAt = at, t.now+at-t.clock }
