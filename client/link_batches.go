package client

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/escrowd/escrowd/internal/base/linestream"
)

// Behind a proxy that does not support WebSocket, a link sends its calls as streamed POST /v1/batch.
const (
	// maxBatchesPerLink bounds the connections for each home site, each of which stays busy until its slowest item is decided.
	maxBatchesPerLink = 16
	maxBatchItems     = 1000
	// maxUpgradeBackoff spaces the further attempts to open a stream.
	maxUpgradeBackoff = time.Minute
)

<<<<<<< HEAD
// batchQueue holds the unsent calls of one home site, so that an unreachable site takes no connection from another.
type batchQueue struct {
	calls       []*itemCall
	senderCount int
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// startBatch requires the mutex.
func (link *link) startBatch() {
	if len(link.queued) > 0 && link.batchCount < maxBatchesPerLink {
		link.batchCount++
		go link.sendBatches()
	}
=======
// startBatch requires the mutex.
func (link *link) startBatch() {
	if link.queue.peekCall() != nil && link.batchCount < maxBatchesPerLink {
		link.batchCount++
		go link.sendBatches()
	}
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}

// startBatch moves the link's queued calls to their sites' queues. It requires the mutex.
func (link *link) startBatch() {
	for _, call := range link.queued {
		queue := link.getBatchQueue(call)
		if queue.calls = append(queue.calls, call); queue.senderCount < maxBatchesPerLink {
			queue.senderCount++
			go link.sendBatches(queue)
		}
	}
	link.dropQueued(len(link.queued))
}

// getBatchQueue requires the mutex.
func (link *link) getBatchQueue(call *itemCall) *batchQueue {
	if link.batchQueues == nil {
		link.batchQueues = make([]batchQueue, len(link.client.router.shards))
	}
	return &link.batchQueues[call.shard.siteIndex]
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
<<<<<<< HEAD
	takenCount := 0
	for ; takenCount < len(queue.calls) && len(calls) < maxBatchItems && len(body) < linestream.FullMessageSize; takenCount++ {
		switch call := queue.calls[takenCount]; {
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	takenCount := 0
	for ; takenCount < len(link.queued) && len(calls) < maxBatchItems && len(body) < linestream.FullMessageSize; takenCount++ {
		switch call := link.queued[takenCount]; {
=======
	for link.queue.peekCall() != nil && len(calls) < maxBatchItems && len(body) < linestream.FullMessageSize {
		switch call := link.queue.popCall(); {
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		case call.ctx.Err() != nil:
			call.failAttempt(call.ctx.Err())
		case call.isRead:
			call.failAttempt(errNoStream)
		default:
			call.shard.latency.recordSend(&call.ticket)
			calls, body = append(calls, call), append(append(body, call.line...), "},"...)
		}
	}
<<<<<<< HEAD
	clear(queue.calls[:takenCount])
	if queue.calls = queue.calls[takenCount:]; len(calls) == 0 {
		queue.senderCount--
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	if link.dropQueued(takenCount); len(calls) == 0 {
		link.batchCount--
=======
	if len(calls) == 0 {
		link.batchCount--
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	}
	return calls, append(body[:len(body)-1], "]}"...)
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
	defer time.AfterFunc(serverTimeout+2*responseTimeout, cancel).Stop()
	response, err := link.client.sendChecked(ctx, http.MethodPost, link.url+"/v1/batch", contentTypeJSONLines, nil, body)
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
