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
	client  *Client
	calls   []*itemCall
	results []Result
	// links have got calls in the current Send.
	links   []*link
	retries sync.WaitGroup
	group   *callGroup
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
func (batch *Batch) AddGrant(request GrantRequest) { batch.addCall(encodeGrant(&request)) }

// AddConfirm adds a call of Client.ConfirmWithDurability.
func (batch *Batch) AddConfirm(id string, durability Durability) {
	batch.addCall(encodeConfirm(id, durability))
}

// AddExtension adds a call of Client.Extend.
func (batch *Batch) AddExtension(request ExtendRequest) { batch.addCall(encodeExtension(&request)) }

// AddAmendment adds a call of Client.Amend.
func (batch *Batch) AddAmendment(request AmendRequest) { batch.addCall(encodeAmendment(&request)) }

// AddRelease adds a call of Client.Release.
func (batch *Batch) AddRelease(request ReleaseRequest) { batch.addCall(encodeRelease(&request)) }

// AddCancel adds a call of Client.Cancel.
func (batch *Batch) AddCancel(id string) { batch.addCall(encodeCancel(id, "")) }

func (batch *Batch) addCall(call *itemCall) {
	call.batchIndex, batch.calls = len(batch.calls), append(batch.calls, call)
}

// Send empties the batch, and returns once each of its calls is decided or ctx has ended. The results are in the
// order of the calls, and are valid until the next Send.
func (batch *Batch) Send(ctx context.Context) []Result {
	batch.results = slices.Grow(batch.results[:0], len(batch.calls))[:len(batch.calls)]
	clear(batch.results)
	batch.startAttempts(ctx)
	isComplete := batch.waitForAttempts(ctx)
	for index, call := range batch.calls {
		if call != nil {
			batch.finishCall(ctx, call, &batch.results[index])
		}
	}
	if batch.retries.Wait(); !isComplete {
		batch.group = nil // The links still use it.
	}
	clear(batch.calls)
	batch.calls = batch.calls[:0]
	return batch.results
}

// startAttempts wakes each link only after all calls are queued, so that they share messages.
func (batch *Batch) startAttempts(ctx context.Context) {
	if batch.group == nil || cap(batch.group.undecided) < len(batch.calls) {
		batch.group = &callGroup{done: make(chan struct{}, 1), undecided: make(chan *itemCall, cap(batch.calls))}
	}
	client, group, now, endErr := batch.client, batch.group, readClock(), batch.client.checkEnded(ctx)
	group.pendingCount.Store(int64(len(batch.calls)) + 1)
	for index, call := range batch.calls {
		if endErr != nil && call.err == nil {
			call.err = endErr
		}
		if err := client.routeCall(ctx, call); err != nil {
			batch.results[index].Err, batch.calls[index] = err, nil
			group.pendingCount.Add(-1)
			continue
		}
		call.group = group
		call.isDecidedInGroup.Store(false)
		link := client.prepareAttempt(call, 0, now)
		if link.queueCall(call); !slices.Contains(batch.links, link) {
			batch.links = append(batch.links, link)
		}
	}
	for _, link := range batch.links {
		link.dispatchCalls(true)
	}
	batch.links = batch.links[:0]
	group.countEndedAttempt()
}

// waitForAttempts starts each retry at once. It reports false if ctx ends before the last first attempt.
func (batch *Batch) waitForAttempts(ctx context.Context) (isComplete bool) {
	for group := batch.group; !isComplete || len(group.undecided) > 0; {
		select {
		case call := <-group.undecided:
			batch.startRetry(ctx, call)
		case <-group.done:
			isComplete = true
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (batch *Batch) startRetry(ctx context.Context, call *itemCall) {
	result := &batch.results[call.batchIndex]
	batch.calls[call.batchIndex] = nil
	batch.retries.Go(func() {
		result.Err = batch.client.retryItem(ctx, call, true, func() error { return call.decodeSuccess(result) })
	})
}

// finishCall sets the result of a call that has had no retry.
func (batch *Batch) finishCall(ctx context.Context, call *itemCall, result *Result) {
	if !call.isDecidedInGroup.Load() {
		result.Err = ctx.Err()
		return
	}
	_, result.Err = call.finishAttempt(func() error { return call.decodeSuccess(result) })
	call.getRetryQueue().recordDecision()
	call.recycle()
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
