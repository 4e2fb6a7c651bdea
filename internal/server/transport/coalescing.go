package transport

import "time"

// On a busy machine, a connection to another site makes at most one write per fraction of its round trip. Its frames thus
// share packets and the receiver's wake-ups, and a frame after a pause leaves at once. journal/peer-transport.md has the measurements.
const (
	writesPerRoundTrip = 16
	// maxWriteInterval keeps a round trip that queueing has inflated from adding to it.
	maxWriteInterval = 10 * time.Millisecond
	// minWriteInterval is the resolution of timers.
	minWriteInterval = time.Millisecond
	// maxCoalescedSize is the size of a write whose fixed cost is negligible.
	maxCoalescedSize = 16 << 10
)

// coalescer holds the frames that wait for a connection's next write. The peer's mutex guards it.
type coalescer struct {
	frames      *[]byte // nil if there are none
	nextWriteAt time.Duration
	timer       *time.Timer
}

// SetMachineIdle says whether the machine has CPU to spare, as is assumed at first. Coalescing would then only add to the waits.
func (transport *Transport) SetMachineIdle(isIdle bool) { transport.isMachineBusy.Store(!isIdle) }

// getWriteInterval requires the mutex.
func (peer *peer) getWriteInterval() time.Duration {
	interval := peer.roundTrip / writesPerRoundTrip
	if interval < minWriteInterval || peer.site == peer.transport.ownSite || !peer.transport.isMachineBusy.Load() {
		return 0
	}
	return min(interval, maxWriteInterval)
}

// coalesceFrame requires the mutex.
func (peer *peer) coalesceFrame(now time.Duration, target *connection, header frameHeader, payload []byte) {
	isFirst := target.frames == nil
	if isFirst {
		target.frames = acquireBuffer()
	}
	*target.frames = appendFrame(*target.frames, header, payload)
	if now >= target.nextWriteAt || len(*target.frames) >= maxCoalescedSize {
		peer.writeCoalescedFrames(now, target)
	} else if isFirst {
		target.timer = time.AfterFunc(target.nextWriteAt-now, func() {
			peer.mutex.Lock()
			defer peer.mutex.Unlock()
			peer.writeCoalescedFrames(peer.transport.getNow(), target)
		})
	}
}

// writeCoalescedFrames requires the mutex.
func (peer *peer) writeCoalescedFrames(now time.Duration, target *connection) {
	if target.frames == nil {
		return
	}
	if target.timer != nil {
		target.timer.Stop()
	}
	target.writeFrames(*target.frames)
	peer.transport.messagesSent.Add(1)
	peer.transport.bytesSent.Add(uint64(len(*target.frames)))
	releaseBuffer(target.frames)
	target.coalescer = coalescer{}
	if interval := peer.getWriteInterval(); interval > 0 {
		target.nextWriteAt = now + interval
	}
}
