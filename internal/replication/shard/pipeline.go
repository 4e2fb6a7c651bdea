package shard

import "time"

// A batch costs the same messages, fsyncs and wake-ups whatever its size. As in Nagle's algorithm, a small one therefore
// waits for the commit of those in flight. Batches thus grow with any queueing, for a CPU, a disk or the network, and
// need no timer. journal/flush-pacing.md has the measurements.
const (
	maxInflightBatches = 4
	// minPipelinedBytes holds the records of about six requests.
	minPipelinedBytes = 512
	// Below minQueueingLatency, machines have capacity to spare, and waiting for a commit merges few requests.
	minQueueingLatency = 3 * time.Millisecond
	// latencySmoothing is the reciprocal of one commit's weight in the mean latency.
	latencySmoothing = 16
	// With bulkBytes in flight, a batch must be as large. Each rewrites the rows of its pools on every replica, so small
	// ones lower the throughput.
	bulkBytes = 64 << 10
)

func (l *Leadership) isWaitingForCommit() bool {
	inflightCount, inflightBytes, minBytes := len(l.inflight), 0, 0
	for _, pending := range l.inflight {
		inflightBytes += len(pending.data)
	}
	if inflightBytes >= bulkBytes {
		minBytes = bulkBytes
	} else if inflightCount > 0 && l.meanCommitLatency >= minQueueingLatency {
		minBytes = minPipelinedBytes
	}
	return inflightCount >= maxInflightBatches || len(l.open.data) < minBytes
}

func (l *Leadership) recordCommitLatency(latency time.Duration) {
	l.meanCommitLatency += (latency - l.meanCommitLatency) / latencySmoothing
}
