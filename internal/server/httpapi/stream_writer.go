package httpapi

import (
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	heartbeatTickCount = int(heartbeatInterval / streamTickInterval)
	idleTickCount      = int(idleTimeout / streamTickInterval)
	// After shrinkTickCount ticks without a read, a stream frees its queue of events.
	shrinkTickCount = int(time.Second / streamTickInterval)
)

// writerBuffers are borrowed for one write, so that an idle stream has none.
type writerBuffers struct {
	events []streamEvent
	output []byte
	frames frameEncoder
}

var writerBufferPool = sync.Pool{New: func() any { return &writerBuffers{} }}

// streamEvent is a stall notice, a rejection, the parking of the request at index in batch, or the results of those at completed.
type streamEvent struct {
	stalledNode string
	rejection   *streamRejection
	batch       *streamBatch
	index       int
	isParked    bool
	completed   []int
}

// streamRejection is the result of consecutive calls that reached no shard.
type streamRejection struct {
	firstIndex int64
	callCount  int
	problem    *Problem
	detail     string
}

// ObserveParked wakes nobody: the notice leaves with the next result or tick.
func (batch *streamBatch) ObserveParked(index int) {
	batch.stream.addEvent(streamEvent{batch: batch, index: index, isParked: true})
}

func (batch *streamBatch) ObserveForwarded(index int, leader topology.NodeID) {
	batch.calls[index].leader, batch.calls[index].isForwarded = leader, true
}

func (batch *streamBatch) ObserveResponses(indexes []int) {
	stream := batch.stream
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	batch.completed = append(batch.completed, indexes...)
	stream.events = append(stream.events, streamEvent{batch: batch, completed: batch.completed[len(batch.completed)-len(indexes):]})
	stream.pendingCount -= len(indexes)
	stream.unwrittenCount += len(indexes)
}

func (stream *stream) addEvent(event streamEvent) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.events = append(stream.events, event)
	stream.unwrittenCount++
}

func (stream *stream) handleTick(tickCount int) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.idleTickCount >= shrinkTickCount && len(stream.events) == 0 {
		stream.events = nil
	}
	if stream.conn.TakeKeepalive() {
		stream.idleTickCount = 0
	}
	if stream.idleTickCount += tickCount; stream.pendingCount > 0 {
		stream.server.streams.activity.Signal()
		stream.pendingTickCount++
	}
	if stream.isWriteDue() || stream.isCloseDue() {
		stream.writerWakeup.Signal()
	}
}

// isWriteDue requires the mutex. A write without events is a heartbeat.
func (stream *stream) isWriteDue() bool {
	return len(stream.events) > 0 || stream.pendingTickCount >= heartbeatTickCount
}

// isCloseDue requires the mutex.
func (stream *stream) isCloseDue() bool {
	return stream.pendingCount == 0 && (stream.idleTickCount >= idleTickCount || stream.server.streams.isDraining.Load())
}

func (stream *stream) writeEvents() {
	isClosing := false
	for range stream.writerWakeup {
		buffers := writerBufferPool.Get().(*writerBuffers)
		stream.mutex.Lock()
		isWriteDue, isCloseDue, isEnded := stream.isWriteDue(), stream.isCloseDue(), stream.isEnded
		stream.unwrittenCount = 0
		if buffers.events, stream.events = stream.events, buffers.events[:0]; isWriteDue {
			stream.pendingTickCount = 0
		}
		stream.mutex.Unlock()
		if isEnded {
			return
		}
		stream.readerWakeup.Signal()
		if isWriteDue && stream.writeMessages(buffers) != nil {
			stream.endStream()
			return
		}
		clear(buffers.events)
		writerBufferPool.Put(buffers)
		if isCloseDue && !isClosing {
			isClosing = true
			stream.conn.StartClose(ws.StatusGoingAway, "")
		}
	}
}

// writeMessages writes buffers.events, or one empty message if there are none.
func (stream *stream) writeMessages(buffers *writerBuffers) error {
	buffers.output = buffers.output[:0]
	for position := range buffers.events {
		event := &buffers.events[position]
		if event.completed == nil {
			if err := stream.writeLine(buffers, event); err != nil {
				return err
			}
			continue
		}
		for _, event.index = range event.completed {
			if err := stream.writeLine(buffers, event); err != nil {
				return err
			}
		}
		event.batch.recordWrittenResults(len(event.completed))
	}
	return stream.conn.WriteMessage(buffers.output)
}

// writeLine adds the line of event to buffers.output, which it first sends if it is full.
func (stream *stream) writeLine(buffers *writerBuffers, event *streamEvent) (err error) {
	if len(buffers.output) >= linestream.FullMessageSize {
		err, buffers.output = stream.conn.WriteMessage(buffers.output), buffers.output[:0]
	}
	if stream.conn.HasFrames() {
		buffers.output = buffers.frames.appendEvent(buffers.output, stream.server, event)
	} else {
		buffers.output = append(stream.server.appendStreamEvent(buffers.output, event), '\n')
	}
	return err
}

func (server *Server) appendStreamEvent(output []byte, event *streamEvent) []byte {
	if event.stalledNode != "" {
		return append(appendString(append(output, `{"index":0,"status":103,"stalled":`...), event.stalledNode), '}')
	}
	if rejection := event.rejection; rejection != nil {
		output = appendInteger(output, `{"index":`, rejection.firstIndex)
		if rejection.callCount > 1 {
			output = appendInteger(output, `,"count":`, int64(rejection.callCount))
		}
		output = appendInteger(output, `,"status":`, int64(rejection.problem.status))
		return append(rejection.problem.appendDocument(append(output, `,"body":`...), rejection.detail), '}')
	}
	batch := event.batch
	output = appendInteger(output, `{"index":`, batch.calls[event.index].index)
	if event.isParked {
		return append(output, `,"status":102}`...)
	}
	output = appendRouting(append(output, ','), batch.Responses[event.index].Routing)
	if call := &batch.calls[event.index]; call.isForwarded {
		output = append(appendString(append(output, `"leader":`...), server.backend.GetCluster().FormatNode(call.leader)), ',')
	}
	return server.appendResult(output, &batch.Requests[event.index], &batch.Responses[event.index])
}

// recordWrittenResults recycles the batch after its last result.
func (batch *streamBatch) recordWrittenResults(count int) {
	if batch.unwrittenCount -= count; batch.unwrittenCount == 0 {
		batch.stream.server.metrics.streamDuration().Observe(time.Since(batch.startedAt).Seconds())
		batch.stream = nil
		streamBatchPool.Put(batch)
	}
}
