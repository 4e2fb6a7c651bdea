package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/escrowd/escrowd/internal/topology"
)

const (
	maxBatchItems = 1000
	// maxBatchSize leaves room for one more item under the server's limit of 1 MiB.
	maxBatchSize = 512 << 10
	// slotCount is the number of batches per shard that may be waiting for their first result. Calls
	// that find no slot free form the next batch.
	slotCount = 2

	// The server sends a line at least every 100 ms, so a longer silence means a paused or cut-off
	// node. The timeouts double with each attempt, in case the path is merely slow.
	localSilenceTimeout  = 300 * time.Millisecond
	remoteSilenceTimeout = time.Second
	maxSilenceDoublings  = 4
)

// resultBody has the members of every body that a batch result can have.
type resultBody struct {
	ID        string    `json:"id"`
	Pool      string    `json:"pool"`
	Quantity  int64     `json:"quantity"`
	Outcome   Outcome   `json:"outcome"`
	State     State     `json:"state"`
	Remaining int64     `json:"remaining"`
	ExpiresAt time.Time `json:"expires_at"`
	Released  int64     `json:"released"`
	Code      string    `json:"code"`
	Reason    string    `json:"reason"`
	Detail    string    `json:"detail"`
}

type batchResult struct {
	Index    int        `json:"index"`
	Status   int        `json:"status"`
	Replayed bool       `json:"replayed"`
	Body     resultBody `json:"body"`
}

// batchItem is one attempt of one call. The sender sets result or err, and then sends on done.
type batchItem struct {
	ctx          context.Context
	encoded      []byte
	attemptCount int
	result       batchResult
	err          error
	done         chan struct{}
}

// itemPool halves a call's garbage. An item returns to it only once the sender has finished with it.
var itemPool = sync.Pool{New: func() any { return &batchItem{done: make(chan struct{}, 1)} }}

// batchTarget is the node that a batch is sent to; see router.selectShardNode.
type batchTarget struct {
	url         string
	isCandidate bool
}

// batchQueue batches the calls for one shard. Calls for different shards never share a batch, so
// an unreachable shard delays only its own ids.
type batchQueue struct {
	client         *Client
	shard          topology.ShardID
	silenceTimeout time.Duration

	mutex         sync.Mutex
	items         []*batchItem
	usedSlotCount int
	slotTimer     slotTimer
}

func newBatchQueue(client *Client, shard topology.ShardID, isLocal bool) *batchQueue {
	queue := &batchQueue{client: client, shard: shard, silenceTimeout: remoteSilenceTimeout}
	if isLocal {
		queue.silenceTimeout = localSilenceTimeout
	}
	return queue
}

// executeItem sends an encoded item to the home of id until it is decided.
func (client *Client) executeItem(ctx context.Context, id string, encoder *itemEncoder) (result batchResult, err error) {
	encoded, err := encoder.finish()
	if err != nil {
		return result, err
	}
	shard, err := client.layout.GetHomeShard(id)
	if err != nil {
		return result, makeInvalidRequestError("%v", err)
	}
	queue := client.queues[shard.GetSiteIndex()][shard.GetIndex()]
	err = client.retry(ctx, http.MethodPost, func(attemptCount int) error {
		item := itemPool.Get().(*batchItem)
		item.ctx, item.encoded, item.attemptCount = ctx, encoded, attemptCount
		queue.addItem(item)
		select {
		case <-item.done:
			err := item.err
			result, *item = item.result, batchItem{done: item.done}
			itemPool.Put(item)
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return result, err
}

func (queue *batchQueue) addItem(item *batchItem) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.items = append(queue.items, item)
	queue.startSender()
}

// slot is one batch's share of slotCount. The queue's mutex guards isReleased.
type slot struct {
	queue      *batchQueue
	isReleased bool
}

// release frees the slot, unless it is free already, after applying update to the slot timer.
func (slot *slot) release(update func(timer *slotTimer)) {
	queue := slot.queue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if update != nil {
		update(&queue.slotTimer)
	}
	if !slot.isReleased {
		slot.isReleased = true
		queue.usedSlotCount--
		queue.startSender()
	}
}

// startSender requires the mutex.
func (queue *batchQueue) startSender() {
	if len(queue.items) > 0 && queue.usedSlotCount < slotCount {
		queue.usedSlotCount++
		go queue.sendBatch(queue.slotTimer.getTimeout())
	}
}

// takeBatch removes items from the queue and encodes them. It drops those whose callers have left.
func (queue *batchQueue) takeBatch() (items []*batchItem, body []byte) {
	queue.mutex.Lock()
	count, size := 0, 0
	for ; count < min(len(queue.items), maxBatchItems) && size < maxBatchSize; count++ {
		size += len(queue.items[count].encoded) + 1
	}
	taken := queue.items[:count:count]
	queue.items = queue.items[count:]
	queue.startSender()
	queue.mutex.Unlock()

	const prefix, suffix = `{"requests":[`, `]}`
	items, body = taken[:0], append(make([]byte, 0, len(prefix)+size+len(suffix)), prefix...)
	for _, item := range taken {
		if item.ctx.Err() == nil {
			if len(items) > 0 {
				body = append(body, ',')
			}
			items, body = append(items, item), append(body, item.encoded...)
		}
	}
	return items, append(body, suffix...)
}

func (queue *batchQueue) sendBatch(slotTimeout time.Duration) {
	held := &slot{queue: queue}
	defer held.release(nil)
	items, body := queue.takeBatch()
	if len(items) == 0 {
		return
	}
	sentAt := time.Now()
	expiry := time.AfterFunc(slotTimeout, func() { held.release((*slotTimer).recordExpiry) })
	defer expiry.Stop()
	handleResponse := func() {
		expiry.Stop()
		held.release(func(timer *slotTimer) { timer.recordLatency(time.Since(sentAt)) })
	}

	doublingCount := 0
	for _, item := range items {
		doublingCount = max(doublingCount, min(item.attemptCount, maxSilenceDoublings))
	}
	client := queue.client
	target, silenceTimeout := queue.selectTarget()
	err := client.exchangeBatch(target, body, silenceTimeout<<doublingCount, items, handleResponse)
	client.recordResult(target.url, err)
	for _, item := range items {
		if item != nil {
			item.err = cmp.Or(err, io.ErrUnexpectedEOF)
			item.done <- struct{}{}
		}
	}
}

func (queue *batchQueue) selectTarget() (target batchTarget, silenceTimeout time.Duration) {
	if url, found := queue.client.router.selectForwarder(queue.shard); found {
		return batchTarget{url: url}, localSilenceTimeout
	}
	target.url, target.isCandidate = queue.client.router.selectShardNode(queue.shard)
	return target, queue.silenceTimeout
}

var lineReaderPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 32<<10) }}

// exchangeBatch completes each item as its result arrives, and sets its element of items to nil. It
// calls handleResponse when the response begins.
func (client *Client) exchangeBatch(target batchTarget, body []byte, silenceTimeout time.Duration, items []*batchItem, handleResponse func()) error {
	ctx, cancel := context.WithCancelCause(client.lifetime)
	defer cancel(nil)
	silenceTimer := time.AfterFunc(silenceTimeout, func() {
		cancel(fmt.Errorf("escrowd: node=%s was silent for timeout=%s", target.url, silenceTimeout))
	})
	defer silenceTimer.Stop()
	response, err := client.sendRequest(ctx, http.MethodPost, target.url+"/v1/batch", contentTypeJSONLines, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	handleResponse()
	reader := lineReaderPool.Get().(*bufio.Reader)
	defer lineReaderPool.Put(reader)
	reader.Reset(response.Body)
	var result batchResult
	for {
		if reader.Buffered() == 0 {
			silenceTimer.Reset(silenceTimeout)
		}
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, io.EOF) && len(line) == 0 {
			return nil
		}
		if err == nil && len(line) > 1 {
			err = client.completeItem(target, items, line, &result)
		}
		if err != nil {
			return fmt.Errorf("escrowd: read the batch response of node=%s: %w", target.url, err)
		}
	}
}

// completeItem decodes line into result, which it overwrites, and passes a copy to its item.
func (client *Client) completeItem(target batchTarget, items []*batchItem, line []byte, result *batchResult) error {
	*result = batchResult{}
	if err := json.Unmarshal(line, result); err != nil {
		return err
	}
	if result.Index < 0 || result.Index >= len(items) || items[result.Index] == nil || result.Status < http.StatusOK {
		return fmt.Errorf("unexpected result with index=%d and status=%d", result.Index, result.Status)
	}
	item := items[result.Index]
	items[result.Index], item.result = nil, *result
	if body := &result.Body; result.Status >= http.StatusMultipleChoices {
		item.err = &Error{Status: result.Status, Code: body.Code, Reason: body.Reason, Detail: body.Detail, Replayed: result.Replayed}
		// Another node may merely be cut off from the shard's site, and still serves its own.
		if target.isCandidate {
			client.recordResult(target.url, item.err)
		}
	}
	item.done <- struct{}{}
	return nil
}
