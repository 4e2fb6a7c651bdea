package client

import (
	"context"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/timing"
)

const (
	// windowSize bounds the calls in progress at the node's own shards, below the burst that a node admits.
	// Waiting here is cheaper than a refusal and a retry. Forwarded and parked calls do not count. A node also admits
	// what it completed in 100 ms, so the window grows to what it has decided in each of the last two ticks.
	windowSize = 3072
)

// runStream reads results until the stream fails.
func (link *link) runStream(conn *linestream.Conn) (err error) {
	defer context.AfterFunc(link.client.lifetime, conn.Close)()
	link.mutex.Lock()
	link.conn, link.usesBatches = conn, false
	link.hasStream.Store(true)
	link.isOpen.Store(true)
	link.markResponsive()
	link.mutex.Unlock()

	var writer sync.WaitGroup
	ended := make(chan struct{})
	writer.Go(func() { link.writeCalls(conn, ended) })
	var reader resultReader
	for err == nil {
		var frames []byte
		if frames, err = conn.ReadLines(); err == nil {
			err = link.handleFrames(frames, &reader)
		}
	}
	conn.Close()
	close(ended)
	writer.Wait()
	return err
}

// writeCalls sends all queued calls together, so messages grow with the load and a lone call is not delayed.
func (link *link) writeCalls(conn *linestream.Conn, ended <-chan struct{}) {
	var message []byte
	timer := time.NewTimer(maxCoalescingDelay)
	defer timer.Stop()
	var nextIndex int64
	for {
		link.waitUntilCallsAreDue(timer)
		var isDue bool
		if message, isDue = link.takeMessage(message[:0], &nextIndex); !isDue {
			select {
			case <-link.wakeup:
				// The results of one message wake many callers. Yielding lets their next calls share a write.
				// With a backlog it would only put the writer behind every runnable caller.
				if link.queue.getBacklogLength() == 0 && link.hasPendingCalls() {
					runtime.Gosched()
				}
			case <-ended:
				return
			}
		} else if conn.WriteMessage(message) != nil {
			conn.Close()
			return
		}
	}
}

func (link *link) hasPendingCalls() bool {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return link.pending.count > 0
}

// takeMessage moves calls from queued to pending, and drops those whose callers have left. An empty
// message that is due is a keepalive.
func (link *link) takeMessage(message []byte, nextIndex *int64) (_ []byte, isDue bool) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if link.isFailing.Load() {
		return message, false // Copies of its calls would only add to the backlog of an unresponsive node.
	}
	isBlocked := func() bool {
		return len(message) >= linestream.FullMessageSize || link.windowCount >= max(windowSize, min(link.recentDecidedCounts[0], link.recentDecidedCounts[1]))
	}
	for now := readClock(); !isBlocked() && link.queue.peekCall() != nil; {
		call := link.queue.popCall()
		if err := call.ctx.Err(); err != nil {
			call.failAttempt(err)
			continue
		}
		options := callframe.CallOptions{NeedsJSONBody: call.needsJSONBody}
		if timeout := getTimeout(call.ctx, now); timeout < timing.NodeCallTimeout {
			options.Timeout = max(timeout, 0) + time.Millisecond
		}
		message = callframe.AppendCall(message, options, call.item)
		if call.isInWindow = !link.client.returnsOverload && link.endsAtNode(call.shard.leader.Load()); call.isInWindow {
			link.windowCount++
		}
		link.sentCalls = append(link.sentCalls, call)
		link.pending.addCall(*nextIndex, call)
		*nextIndex++
	}
	recordSends(link.sentCalls)
	link.sentCalls = link.sentCalls[:0]
	link.recordBacklog(isBlocked())
	if isDue = len(message) > 0 || link.idleTime >= keepaliveInterval; isDue {
		link.idleTime = 0
	}
	return message, isDue
}

// resultReader holds the reusable buffers of handleFrames.
type resultReader struct {
	results     []result
	completions []completion
}

type completion struct {
	call    *itemCall
	decoded *result
}

// handleFrames takes the mutex only once, before it wakes the callers who compete for it.
func (link *link) handleFrames(frames []byte, reader *resultReader) error {
	count := 0
	for payload, rest, isComplete := callframe.CutFrame(frames); isComplete; payload, rest, isComplete = callframe.CutFrame(rest) {
		if count == len(reader.results) {
			reader.results = append(reader.results, result{})
		}
		decoded := &reader.results[count]
		if err := decoded.decodeFrame(payload); err != nil {
			return err
		}
		if decoded.Status != http.StatusEarlyHints {
			count++
		} else if node := link.client.router.findNode(decoded.Node); node != nil {
			node.host.stalledUntil.Store(int64(readClock() + 2*linestream.StallNoticeInterval))
		}
	}
	now := readClock()
	reader.completions = link.takeCompletions(reader.completions[:0], reader.results[:count], now)
	for _, completed := range reader.completions {
		link.learnLeader(completed.call.shard, completed.decoded)
		link.deliverResult(completed.call, completed.decoded, now)
	}
	return nil
}

// takeCompletions removes the pending calls that have a final result.
func (link *link) takeCompletions(completions []completion, results []result, now time.Duration) []completion {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.failureCount = 0
	link.markResponsive()
	var samples latencySamples
	for position := range results {
		decoded := &results[position]
		for index := decoded.Index; index < decoded.Index+decoded.Count; index++ {
			switch call := link.pending.getCall(index); {
			case call == nil: // It has timed out.
			case decoded.Status == http.StatusProcessing:
				call.isParked = true
				linestream.ReportParking(call.ctx)
				link.leaveWindow(call)
				call.shard.latency.forgetRequest(call.ticket)
			case decoded.Status >= http.StatusOK:
				link.pending.removeCall(index)
				if call.isInWindow && !decoded.isFailure {
					link.decidedCount++
				}
				samples.addResult(call, decoded, now)
				link.leaveWindow(call)
				link.recordLatency(now - call.ticket.startedAt)
				link.recordProgress(decoded)
				completions = append(completions, completion{call, decoded})
			}
		}
	}
	samples.flush(now) // The writer compares its queue with the calls that remain.
	if link.queue.peekCall() != nil {
		link.wakeup.Signal()
	}
	return completions
}

// leaveWindow requires the mutex.
func (link *link) leaveWindow(call *itemCall) {
	if call.isInWindow {
		call.isInWindow = false
		link.windowCount--
	}
}

// learnLeader relies on a node naming the leader whenever it forwards a call inside its site.
func (link *link) learnLeader(shard *shardRoute, decoded *result) {
	isFromLeader := decoded.Status < http.StatusMultipleChoices || decoded.Status == http.StatusNotFound
	if decoded.Node != "" {
		shard.setLeader(link.client.router.findNode(decoded.Node))
	} else if node := link.node.Load(); isFromLeader && node != nil && node.siteIndex == shard.siteIndex {
		shard.setLeader(link.client.router.findNode(node.name))
	}
}

func (link *link) deliverResult(call *itemCall, decoded *result, now time.Duration) {
	if decoded.isUnreachable && !call.isParked && !hasEnded(call.ctx) {
		// A leader that cannot reach its own shard may be cut off from its peers. A forwarder still serves others.
		if call.avoidedLink = link; link.client.router.findLeaderLink(call.shard) == link {
			link.suspectNode()
		}
		call.shard.isUnreachable.Store(true)
	} else if !decoded.isFailure && call.shard.isUnreachable.Load() {
		call.shard.isUnreachable.Store(false)
	}
	selector := link.client.router.table.Load().selectors[call.shard.siteIndex]
	if link.isBalancer && !decoded.isFailure {
		selector.responsiveUntil.Store(int64(now + maxResponseAge))
	}
	selector.recordResult(call.pool, decoded)
	call.completeAttempt(decoded)
}
