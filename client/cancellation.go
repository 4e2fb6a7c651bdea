package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	stripeCount = 64
	// restripeInterval bounds the cost for callers who each have their own context.
	restripeInterval = time.Second
)

// contextStripes spreads the callers who share one context over copies of its Done channel. Thousands of
// them otherwise spend a third of the client's CPU on that channel's lock. See journal/adaptive-client.md.
type contextStripes struct {
	current atomic.Pointer[stripedContext]
}

type stripedContext struct {
	original  <-chan struct{}
	stripes   [stripeCount]chan struct{}
	createdAt time.Duration
	// cancel closes the stripes, as the end of the context does.
	cancel context.CancelFunc
}

// waitForSignal reports false if ctx ends before signal has a value.
func (cache *contextStripes) waitForSignal(ctx context.Context, signal <-chan struct{}, now time.Duration) bool {
	for done := cache.selectChannel(ctx, now); ctx.Err() == nil; done = ctx.Done() {
		select {
		case <-signal:
			return true
		case <-done:
		}
	}
	return false
}

// selectChannel returns a channel that closes when ctx ends, or earlier.
func (cache *contextStripes) selectChannel(ctx context.Context, now time.Duration) <-chan struct{} {
	original, current := ctx.Done(), cache.current.Load()
	if current != nil && current.original == original {
		return current.stripes[rand.N(stripeCount)]
	}
	if original != nil && (current == nil || now-current.createdAt >= restripeInterval) {
		cache.replaceContext(newStripedContext(ctx, now))
	}
	return original
}

func (cache *contextStripes) replaceContext(next *stripedContext) {
	if previous := cache.current.Swap(next); previous != nil {
		previous.cancel()
	}
}

func newStripedContext(ctx context.Context, now time.Duration) *stripedContext {
	striped := &stripedContext{original: ctx.Done(), createdAt: now}
	for index := range striped.stripes {
		striped.stripes[index] = make(chan struct{})
	}
	ctx, striped.cancel = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() {
		for _, stripe := range striped.stripes {
			close(stripe)
		}
	})
	return striped
}
