package offsite

import "time"

const (
	// minWindowBytes is also the initial size, so that the first round trip includes little queueing of its own. The link's
	// queue holds that much for every shard that is behind.
	minWindowBytes = 4 << 10
	maxWindowBytes = 8 << 20
	// maxQueueingDelay is far below the silence after which a shard counts as unreachable, and above a holder's usual sync.
	maxQueueingDelay = 150 * time.Millisecond
	// After the first reduction, a window grows by this fraction per round trip instead of doubling.
	windowGrowthDivisor = 4
)

// sendWindow bounds the unacknowledged bytes of a session by the delay that they cause. Calls and probes share the
// link's queue with the chunks.
type sendWindow struct {
	size   int64
	chunks []sentChunk // Oldest first.
	// minRoundTrip is 0 before the first acknowledgement, and reducedAt before the first reduction.
	minRoundTrip, reducedAt time.Duration
}

type sentChunk struct {
	endLength, size int64
	sentAt          time.Duration
}

func (w *sendWindow) recordChunk(now time.Duration, endLength int64, size int) {
	w.chunks = append(w.chunks, sentChunk{endLength, int64(size), now})
}

func (w *sendWindow) sumInflightBytes() (total int64) {
	for _, chunk := range w.chunks {
		total += chunk.size
	}
	return total
}

func (w *sendWindow) isFull() bool { return w.sumInflightBytes() >= w.size }

func (w *sendWindow) recordAck(now time.Duration, length int64) {
	inflightBytes := w.sumInflightBytes()
	for ; len(w.chunks) > 0 && w.chunks[0].endLength <= length; w.chunks = w.chunks[1:] {
		chunk := w.chunks[0]
		roundTrip := now - chunk.sentAt
		if w.minRoundTrip == 0 || roundTrip < w.minRoundTrip {
			w.minRoundTrip = roundTrip
		}
		switch {
		case w.size > 2*inflightBytes: // The delay says nothing about a window that is mostly unused.
		case roundTrip > w.minRoundTrip+maxQueueingDelay:
			if chunk.sentAt >= w.reducedAt {
				w.size, w.reducedAt = max(w.size/2, minWindowBytes), now
			}
		case w.reducedAt == 0:
			w.size = min(w.size+chunk.size, maxWindowBytes)
		default:
			w.size = min(w.size+chunk.size/windowGrowthDivisor, maxWindowBytes)
		}
	}
}
