package client

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// Behind a proxy that does not support WebSocket, a link sends its calls as streamed POST /v1/batch.
const (
	// maxBatchesPerLink bounds the connections, each of which stays busy until its slowest item is decided.
	maxBatchesPerLink = 16
	maxBatchItems     = 1000
	// maxUpgradeBackoff spaces the further attempts to open a stream.
	maxUpgradeBackoff = time.Minute
)

// startBatch requires the mutex.
func (link *link) startBatch() {
	if len(link.queued) > 0 && link.batchCount < maxBatchesPerLink {
		link.batchCount++
		go link.sendBatches()
	}
}

func (link *link) sendBatches() {
	for calls, body := link.takeBatch(); len(calls) > 0; calls, body = link.takeBatch() {
		err := link.exchangeBatch(calls, body)
		for _, call := range calls {
			if call != nil {
				link.suspectNode()
				call.failAttempt(cmp.Or(err, io.ErrUnexpectedEOF))
			}
		}
	}
}

// takeBatch removes calls from the queue and encodes them. If there are none, the sender must end.
func (link *link) takeBatch() (calls []*itemCall, body []byte) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	body = append(body, `{"requests":[`...)
	takenCount := 0
	for ; takenCount < len(link.queued) && len(calls) < maxBatchItems && len(body) < fullMessageSize; takenCount++ {
		switch call := link.queued[takenCount]; {
		case call.ctx.Err() != nil:
			call.failAttempt(call.ctx.Err())
		case call.isRead:
			call.failAttempt(errNoStream)
		default:
			call.shard.latency.recordSend(&call.ticket)
			calls, body = append(calls, call), append(append(body, call.line...), "},"...)
		}
	}
	if link.dropQueued(takenCount); len(calls) == 0 {
		link.batchCount--
	}
	return calls, append(body[:len(body)-1], "]}"...)
}

// exchangeBatch completes each call as its result arrives, and sets its element of calls to nil.
func (link *link) exchangeBatch(calls []*itemCall, body []byte) error {
	timeout := minResponseTimeout
	for _, call := range calls {
		timeout = max(timeout, doubleUpTo(minResponseTimeout, maxResponseTimeout, call.attemptCount))
	}
	ctx, cancel := context.WithCancelCause(link.client.lifetime)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("escrowd: url=%s was unresponsive for timeout=%s", link.url, timeout)) })
	defer timer.Stop()
	response, err := link.client.sendChecked(ctx, http.MethodPost, link.url+"/v1/batch", contentTypeJSONLines, nil, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var decoded result
	scanner := bufio.NewScanner(response.Body)
	for scanner.Scan() {
		if timer.Reset(timeout); len(scanner.Bytes()) == 0 {
			continue
		}
		if decoded.decodeLine(scanner.Bytes()) != nil || decoded.Status < http.StatusOK || decoded.Index >= int64(len(calls)) || calls[decoded.Index] == nil {
			return fmt.Errorf("escrowd: line=%.80q from url=%s is not a result of the batch", scanner.Bytes(), link.url)
		}
		link.deliverResult(calls[decoded.Index], &decoded, readClock())
		calls[decoded.Index] = nil
	}
	return scanner.Err()
}
