package client

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
)

// Batch collects calls that one goroutine sends together. That takes much less CPU than a goroutine for each. The calls
// stay independent: each goes to its own home, is retried by itself and has its own result, and they have no order.
// A Batch is not safe for concurrent use.
type Batch struct {
	client *Client
	// blocks hold callCount calls. Adjacent calls spare the link's goroutines most cache misses.
	blocks    []*callBlock
	callCount int
	results   []Result
	// started are the calls of the current round, and links those that have got one of them.
	started []*itemCall
	links   []*link
	group   *callGroup
	retries sync.WaitGroup
}

const (
	blockCallCount = 64
	// maxRoundCallCount keeps a large batch from filling the queue of a link.
	maxRoundCallCount = maxQueuedCalls / 4
)

type callBlock struct {
	calls [blockCallCount]itemCall
	items [blockCallCount][typicalItemSize]byte
}

// callGroup replaces itemCall.done for the first attempts of a Batch.
type callGroup struct {
	pendingCount atomic.Int64
	// done receives one value after the last attempt. undecided has room for every call.
	done      chan struct{}
	undecided chan *itemCall
}

// NewBatch returns an empty batch, which can be reused after each Send.
func (client *Client) NewBatch() *Batch { return &Batch{client: client} }

// AddGrant adds a call of Client.Grant.
func (batch *Batch) AddGrant(request GrantRequest) { batch.addCall().encodeGrant(&request) }

// AddConfirm adds a call of Client.ConfirmWithDurability.
func (batch *Batch) AddConfirm(id string, durability Durability) {
	batch.addCall().encodeConfirm(id, durability)
}

// AddExtension adds a call of Client.Extend.
func (batch *Batch) AddExtension(request ExtendRequest) { batch.addCall().encodeExtension(&request) }

// AddAmendment adds a call of Client.Amend.
func (batch *Batch) AddAmendment(request AmendRequest) { batch.addCall().encodeAmendment(&request) }

// AddRelease adds a call of Client.Release.
func (batch *Batch) AddRelease(request ReleaseRequest) { batch.addCall().encodeRelease(&request) }

// AddCancel adds a call of Client.Cancel.
func (batch *Batch) AddCancel(id string) { batch.addCall().encodeCancel(id, "") }

func (batch *Batch) addCall() *itemCall {
	if batch.callCount == len(batch.blocks)*blockCallCount {
		block := &callBlock{}
		for index := range block.calls {
			block.calls[index].item = block.items[index][:0]
		}
		batch.blocks = append(batch.blocks, block)
	}
	batch.callCount++
	return batch.getCall(batch.callCount - 1)
}

func (batch *Batch) getCall(index int) *itemCall {
	return &batch.blocks[index/blockCallCount].calls[index%blockCallCount]
}

// Send empties the batch, and returns once each of its calls is decided or ctx has ended. The results are in the
// order of the calls, and are valid until the next Send.
func (batch *Batch) Send(ctx context.Context) []Result {
	batch.results = slices.Grow(batch.results[:0], batch.callCount)[:batch.callCount]
	clear(batch.results)
	for start := 0; start < batch.callCount; start += maxRoundCallCount {
		batch.startAttempts(ctx, start, min(start+maxRoundCallCount, batch.callCount))
		batch.waitForAttempts(ctx)
		for _, call := range batch.started {
			call.finishInBatch(ctx)
		}
	}
	if batch.retries.Wait(); ctx.Err() != nil {
		batch.blocks, batch.started = nil, nil // The links may still own calls.
	}
	batch.callCount = 0
	return batch.results
}

// startAttempts wakes each link only after all calls are queued, so that they share messages.
func (batch *Batch) startAttempts(ctx context.Context, start, end int) {
	if batch.group == nil || cap(batch.group.undecided) < end-start {
		batch.group = &callGroup{done: make(chan struct{}, 1), undecided: make(chan *itemCall, 2*(end-start))}
	}
	client, group, endErr := batch.client, batch.group, batch.client.checkEnded(ctx)
	batch.started, batch.links = batch.started[:0], batch.links[:0]
	for index := start; index < end; index++ {
		call, result := batch.getCall(index), &batch.results[index]
		if result.Err = endErr; endErr == nil {
			result.Err = client.routeCall(ctx, call)
		}
		if result.Err == nil {
			call.group, call.result, batch.started = group, result, append(batch.started, call)
			call.isDecidedInGroup.Store(false)
		}
	}
	group.pendingCount.Store(int64(len(batch.started)) + 1)
	now := readClock()
	for _, call := range batch.started {
		link := client.prepareAttempt(call, 0, now)
		if link.queueCall(call); !slices.Contains(batch.links, link) {
			batch.links = append(batch.links, link)
		}
	}
	for _, link := range batch.links {
		link.dispatchCalls(true)
	}
	group.countEndedAttempt()
}

// waitForAttempts returns after the last first attempt, or when ctx ends. It starts each retry at once.
func (batch *Batch) waitForAttempts(ctx context.Context) {
	for group, isComplete := batch.group, false; !isComplete || len(group.undecided) > 0; {
		select {
		case call := <-group.undecided:
			batch.startRetry(ctx, call)
		case <-group.done:
			isComplete = true
		case <-ctx.Done():
			batch.group = nil // The links may still use it.
			return
		}
	}
}

func (batch *Batch) startRetry(ctx context.Context, call *itemCall) {
	result := call.result
	call.result, call.done = nil, make(chan struct{}, 1)
	batch.retries.Go(func() {
		_, result.Err = batch.client.retryItem(ctx, call, true, func() error { return call.decodeSuccess(result) })
	})
}

// finishInBatch sets the call's result, unless a retry does.
func (call *itemCall) finishInBatch(ctx context.Context) {
	switch result := call.result; {
	case result == nil:
	case call.isDecidedInGroup.Load():
		_, result.Err = call.finishAttempt(func() error { return call.decodeSuccess(result) })
		call.getRetryQueue().recordDecision()
	default:
		result.Err = ctx.Err()
	}
}

// signalEnd returns the call to its caller.
func (call *itemCall) signalEnd() {
	group := call.group
	if group == nil {
		call.done <- struct{}{}
		return
	}
	call.group = nil
	if status := call.response.Status; call.err == nil && status < http.StatusInternalServerError && status != http.StatusRequestTimeout {
		call.isDecidedInGroup.Store(true)
	} else {
		group.undecided <- call
	}
	group.countEndedAttempt()
}

func (group *callGroup) countEndedAttempt() {
	if group.pendingCount.Add(-1) == 0 {
		group.done <- struct{}{}
	}
}
