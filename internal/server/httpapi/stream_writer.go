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

// streamEvent is one line to write: a stall notice, a rejection, or the progress of the request at index in batch.
type streamEvent struct {
	stalledNode string
	rejection   *streamRejection
	batch       *streamBatch
	index       int
	isParked    bool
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
	batch.stream.addEvent(streamEvent{batch: batch, index: index, isParked: true}, 0)
}

func (batch *streamBatch) ObserveForwarded(index int, leader topology.NodeID) {
	batch.calls[index].leader, batch.calls[index].isForwarded = leader, true
}

func (batch *streamBatch) ObserveResponse(index int) {
	batch.stream.addEvent(streamEvent{batch: batch, index: index}, 1)
}

func (stream *stream) addEvent(event streamEvent, completedCount int) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.events = append(stream.events, event)
	stream.pendingCount -= completedCount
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
	for unwritten := buffers.events; ; {
		for buffers.output = buffers.output[:0]; len(unwritten) > 0 && len(buffers.output) < linestream.FullMessageSize; unwritten = unwritten[1:] {
			event := &unwritten[0]
			if stream.conn.HasFrames() {
				buffers.output = buffers.frames.appendEvent(buffers.output, stream.server, event)
			} else {
				buffers.output = append(stream.server.appendStreamEvent(buffers.output, event), '\n')
			}
			if event.batch != nil && !event.isParked {
				event.batch.recordWrittenResult()
			}
		}
		if err := stream.conn.WriteMessage(buffers.output); err != nil || len(unwritten) == 0 {
			return err
		}
	}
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

// recordWrittenResult recycles the batch after its last result.
func (batch *streamBatch) recordWrittenResult() {
	if batch.unwrittenCount--; batch.unwrittenCount == 0 {
		batch.stream.server.metrics.streamDuration().Observe(time.Since(batch.startedAt).Seconds())
		batch.stream = nil
		streamBatchPool.Put(batch)
	}
}
