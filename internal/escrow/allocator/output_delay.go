package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// A slow commit is a queue like any other, so it must cause no repeats: see journal/saturated-hosts.md.

// GetOutputDelay returns the value of protocol.Envelope.OutputDelay.
func (allocator *Allocator) GetOutputDelay(now time.Duration) time.Duration {
	return allocator.outbox.getOutputDelay(now)
}

func (outbox *outbox) getOutputDelay(now time.Duration) time.Duration {
	queuedAt := outbox.queuedAt
	for index := range outbox.sealed {
		if sealed := &outbox.sealed[index]; sealed.batchCount > outbox.Log.GetCommittedCount() {
			queuedAt = min(queuedAt, sealed.queuedAt)
		}
	}
	return getSignificantDelay(now, queuedAt)
}

// getSignificantDelay returns 0 for the wait of an ordinary commit, which every retry interval includes.
func getSignificantDelay(now, queuedAt time.Duration) time.Duration {
	if queuedAt > now-retry.Resolution {
		return 0
	}
	return now - queuedAt
}

// ConfirmDelivery implements protocol.Peers. A message of sentAt may have left only after this shard's own commit.
func (outbox *outbox) ConfirmDelivery(shard topology.ShardID, sentAt time.Duration) bool {
	leftAt := sentAt + max(outbox.emittedDelay, outbox.getOutputDelay(outbox.flushedAt))
	return (leftAt == sentAt || leftAt < outbox.flushedAt) && outbox.FailureDetector.ConfirmDelivery(shard, leftAt)
}
