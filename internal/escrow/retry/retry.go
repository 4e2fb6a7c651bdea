// Package retry schedules the repeats of messages between shards. Only waits and message counts depend on it.
package retry

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Resolution aligns the timers of different pools, so that their messages share an envelope.
const Resolution = 25 * time.Millisecond

// Align rounds a deadline up to Resolution.
func Align(at time.Duration) time.Duration { return deadline.AlignUp(at, Resolution) }

// GetNextTick returns the first aligned time after now.
func GetNextTick(now time.Duration) time.Duration { return Align(now + 1) }

// Peers is the part of protocol.FailureDetector that a Timer uses.
type Peers interface {
	GetLeaderTerm(shard topology.ShardID) uint64
	ConfirmDelivery(shard topology.ShardID, sentAt time.Duration) bool
}

// Timer schedules the copies of a message that gets no response. The interval doubles, and no copy is sent while the
// last one may still be in a queue, so a slow peer gets fewer messages than a healthy one. A new term of the peer
// restarts the timer. Its zero value is due at once.
type Timer struct {
	sentAt    time.Duration
	sendCount int
	peerTerm  uint64
}

// RecordSend counts a copy that is sent to the peer's leader of peerTerm.
func (timer *Timer) RecordSend(now time.Duration, peerTerm uint64) {
	if peerTerm != timer.peerTerm {
		timer.sendCount = 0
	}
	timer.sentAt, timer.peerTerm = now, peerTerm
	timer.sendCount++
}

// Reset records a response, or a change of the message.
func (timer *Timer) Reset() { timer.sendCount = 0 }

// IsRunning reports whether a copy was sent since Reset.
func (timer *Timer) IsRunning() bool { return timer.sendCount > 0 }

// GetDueTime returns when to send the next copy. The first repeat follows after interval.
func (timer *Timer) GetDueTime(now, interval time.Duration, peers Peers, peer topology.ShardID) time.Duration {
	if timer.sendCount == 0 || peers.GetLeaderTerm(peer) != timer.peerTerm {
		return timer.sentAt
	}
	const maxDoublingCount = 3
	dueAt := Align(timer.sentAt + min(interval<<min(timer.sendCount-1, maxDoublingCount), timing.MaxRetryInterval))
	if dueAt <= now && !peers.ConfirmDelivery(peer, timer.sentAt) {
		return deadline.AlignUp(now+1, timing.UrgentRetryInterval)
	}
	return dueAt
}
