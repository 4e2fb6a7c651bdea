package shard

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxOutboxBytes is the size at which a message leaves without waiting for more envelopes.
const maxOutboxBytes = 1 << 20

// outbox coalesces the envelopes for each node, across shards, into one message per Advance.
type outbox struct {
	send              func(to topology.NodeID, message []byte)
	queues            []outboxQueue
	hasUrgentMessages bool
}

type outboxQueue struct {
	node    topology.NodeID
	message []byte
	// delayed holds the envelopes that wait for the next tick or the next message for node. They follow its envelopes.
	delayed []byte
}

func (o *outbox) getQueue(node topology.NodeID) *outboxQueue {
	index := slices.IndexFunc(o.queues, func(queue outboxQueue) bool { return queue.node == node })
	if index < 0 {
		index = len(o.queues)
		o.queues = append(o.queues, outboxQueue{node: node, message: []byte{wireVersion}})
	}
	return &o.queues[index]
}

func (o *outbox) add(to topology.NodeID, added *envelope) {
	queue := o.getQueue(to)
	if added.mayWait {
		queue.delayed = appendEncoding(queue.delayed, added)
		return
	}
	queue.message, o.hasUrgentMessages = appendEncoding(queue.message, added), true
	if len(queue.message) >= maxOutboxBytes {
		o.send(to, queue.message)
		queue.message = []byte{wireVersion}
	}
}

func (o *outbox) flush(isTick bool) {
	if !o.hasUrgentMessages && !isTick {
		return
	}
	o.hasUrgentMessages = false
	for index := range o.queues {
		if queue := &o.queues[index]; len(queue.message) > 1 || (isTick && len(queue.delayed) > 0) {
			queue.message = append(queue.message, queue.delayed...)
			o.send(queue.node, queue.message)
			queue.message, queue.delayed = queue.message[:1], queue.delayed[:0]
		}
	}
}
