package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/timing"
)

// Behind a proxy that does not support WebSocket, a link sends its calls as streamed POST /v1/batch.
const (
	batchPath = "/v1/batch"
	// maxBatchesPerLink bounds the connections for each batchClass, each of which stays busy until its slowest item is decided.
	maxBatchesPerLink = 16
	maxBatchItems     = 1000
	// maxUpgradeBackoff spaces the further attempts to open a stream.
	maxUpgradeBackoff = time.Minute
)

// batchClass separates the calls that an unreachable site can block, so that they take no connection from the others.
type batchClass struct {
	homeSiteIndex     int
	isRemotelyDurable bool
}

// batchQueue holds the unsent calls of one batchClass.
type batchQueue struct {
	callQueue
	senderCount int
}

// startBatch moves the link's queued calls to the queues of their classes. It requires the mutex.
func (link *link) startBatch() {
	for remainingCount := link.queue.length.Load(); remainingCount > 0 && link.queue.peekCall() != nil; remainingCount-- {
		call := link.queue.popCall()
		queue := link.ensureBatchQueue(batchClass{call.shard.siteIndex, call.isRemote})
		if queue.isFull(call) {
			call.endAttempt(errQueueFull)
		} else if queue.pushCall(call); queue.senderCount < maxBatchesPerLink {
			queue.senderCount++
			go link.sendBatches(queue)
		}
	}
}

// ensureBatchQueue requires the mutex.
func (link *link) ensureBatchQueue(class batchClass) *batchQueue {
	if link.batchQueues[class] == nil {
		link.batchQueues[class] = &batchQueue{}
	}
	return link.batchQueues[class]
}

func (link *link) sendBatches(queue *batchQueue) {
	for calls, body := link.takeBatch(queue); len(calls) > 0; calls, body = link.takeBatch(queue) {
		batch := &sentBatch{link: link, calls: calls}
		batch.failCalls(cmp.Or(batch.exchangeBody(body), io.ErrUnexpectedEOF))
	}
}

// takeBatch removes calls from the queue and encodes them. If there are none, the sender must end.
func (link *link) takeBatch(queue *batchQueue) (calls []*itemCall, body []byte) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	body = append(body, `{"requests":[`...)
	for queue.peekCall() != nil && len(calls) < maxBatchItems && len(body) < linestream.FullMessageSize {
		switch call := queue.popCall(); {
		case call.ctx.Err() != nil:
			call.failAttempt(call.ctx.Err())
		case call.isRead:
			call.failAttempt(errNoStream)
		default:
			calls, body = append(calls, call), append(appendItemAsJSON(body, call.item), ',')
		}
	}
	if recordSends(calls); len(calls) == 0 {
		queue.senderCount--
	}
	return calls, append(body[:len(body)-1], "]}"...)
}

func appendItemAsJSON(output, item []byte) []byte {
	if callframe.IsJSON(item) {
		return append(output, item...)
	}
	buffer := bytes.NewBuffer(output)
	_, _ = msgp.UnmarshalAsJSON(buffer, item) // The client has encoded item.
	return buffer.Bytes()
}

// sentBatch is a batch in progress. The link's mutex guards calls, in which those that have ended are nil.
type sentBatch struct {
	link  *link
	calls []*itemCall
}

func (batch *sentBatch) failCalls(err error) {
	batch.link.mutex.Lock()
	defer batch.link.mutex.Unlock()
	for _, call := range batch.calls {
		if call != nil {
			batch.link.suspectNode()
			call.failAttempt(err)
		}
	}
	clear(batch.calls)
}

func (batch *sentBatch) completeCall(decoded *result) {
	link, now := batch.link, readClock()
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if call := batch.calls[decoded.Index]; call != nil {
		batch.calls[decoded.Index] = nil
		link.recordLatency(now - call.ticket.startedAt)
		var samples latencySamples
		samples.addResult(call, decoded, now)
		samples.flush(now)
		link.deliverResult(call, decoded, now)
	}
}

// exchangeBody completes each call as its result arrives. It has a stream's two timeouts: the first moves the
// calls elsewhere, and only the second closes the connection.
func (batch *sentBatch) exchangeBody(body []byte) error {
	link := batch.link
	link.mutex.Lock()
	responseTimeout, connectionTimeout := link.responseTimeout, link.getConnectionTimeout()
	link.mutex.Unlock()
	ctx, cancel := context.WithCancel(link.client.lifetime)
	defer cancel()
	connectionTimer := time.AfterFunc(connectionTimeout, cancel)
	defer connectionTimer.Stop()
	responseTimer := time.AfterFunc(responseTimeout, func() {
		link.mutex.Lock()
		link.responseTimeout = max(link.responseTimeout, min(2*responseTimeout, maxResponseTimeout))
		link.mutex.Unlock()
		batch.failCalls(link.makeTimeoutError(responseTimeout))
	})
	defer responseTimer.Stop()
	// Heartbeats continue while the node's event loop is blocked: see closeIfStalled.
	defer time.AfterFunc(timing.NodeCallTimeout+2*responseTimeout, cancel).Stop()
	response, err := link.client.sendChecked(ctx, http.MethodPost, link.url+batchPath, contentTypeJSONLines, nil, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var decoded result
	scanner := bufio.NewScanner(response.Body)
	for scanner.Scan() {
		responseTimer.Reset(responseTimeout)
		if connectionTimer.Reset(connectionTimeout); len(scanner.Bytes()) == 0 {
			continue
		}
		if decoded.decodeLine(scanner.Bytes()) != nil || decoded.Status < http.StatusOK || decoded.Index >= int64(len(batch.calls)) {
			return fmt.Errorf("escrowd: line=%.80q from url=%s is not a result of the batch", scanner.Bytes(), link.url)
		}
		batch.completeCall(&decoded)
	}
	return scanner.Err()
}
