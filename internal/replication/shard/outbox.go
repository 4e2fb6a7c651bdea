package shard

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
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
	// isUrgent is false if the message can wait for the next tick or the next envelope for node.
	isUrgent bool
}

func (o *outbox) add(to topology.NodeID, added *envelope) {
	index := slices.IndexFunc(o.queues, func(queue outboxQueue) bool { return queue.node == to })
	if index < 0 {
		index = len(o.queues)
		o.queues = append(o.queues, outboxQueue{node: to})
	}
	queue := &o.queues[index]
	if len(queue.message) == 0 {
		queue.message = append(queue.message, wireVersion)
	}
	queue.message = appendEncoding(queue.message, added)
	// Holding heartbeat responses makes an idle node send to each partner once per tick.
	if added.Raft == nil || added.Raft.Type != raftnode.HeartbeatResponse {
		queue.isUrgent, o.hasUrgentMessages = true, true
	}
	if len(queue.message) >= maxOutboxBytes {
		o.send(to, queue.message)
		queue.message = nil
	}
}

func (o *outbox) flush(isTick bool) {
	if !o.hasUrgentMessages && !isTick {
		return
	}
	o.hasUrgentMessages = false
	for index := range o.queues {
		queue := &o.queues[index]
		if len(queue.message) > 0 && (queue.isUrgent || isTick) {
			o.send(queue.node, queue.message)
			queue.message = queue.message[:0]
		}
		queue.isUrgent = false
	}
}
