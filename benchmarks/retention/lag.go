package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/client"
)

// consumer follows the feed of one site.
type consumer struct {
	cursor     string
	eventCount int
	maxLag     time.Duration
}

// followFeeds runs one consumer per site during action, and until each has reached the end of its feed.
func (bed *testbed) followFeeds(ctx context.Context, consumers []consumer, action func() error) error {
	var group errgroup.Group
	var hasEnded atomic.Bool
	for siteIndex, connected := range bed.clients {
		group.Go(func() error {
			for current := &consumers[siteIndex]; ; {
				isLast := hasEnded.Load()
				page, err := connected.ReadEvents(ctx, client.EventQuery{Cursor: current.cursor, Limit: api.MaxEventLimit, WaitTime: time.Second})
				receivedAt := time.Now()
				current.cursor, current.eventCount = page.NextCursor, current.eventCount+len(page.Events)
				for index := range page.Events {
					current.maxLag = max(current.maxLag, receivedAt.Sub(page.Events[index].Time))
				}
				if err != nil || isLast && page.Complete && len(page.Events) < api.MaxEventLimit {
					return err
				}
			}
		})
	}
	err := action()
	hasEnded.Store(true)
	return errors.Join(err, group.Wait())
}

// measureLag grants every attempt, so that each is an event. The pool's creation is one more.
func (bed *testbed) measureLag(ctx context.Context) error {
	const pool = "unlimited"
	consumers, eventCount := make([]consumer, len(bed.clients)), 0
	err := errors.Join(bed.createPool(ctx, pool, 1<<40), bed.followFeeds(ctx, consumers, func() error {
		startedAt := time.Now()
		err := bed.sendAttempts(ctx, *attemptCount, *attemptRate, func(int) string { return pool })
		fmt.Printf("%.0f attempts/s\n", float64(*attemptCount)/time.Since(startedAt).Seconds())
		return err
	}))
	for siteIndex, current := range consumers {
		fmt.Printf("site %d: %d events, at most %v behind\n", siteIndex, current.eventCount, current.maxLag.Round(time.Millisecond))
		eventCount += current.eventCount
	}
	if expectedCount := *attemptCount + 1; err == nil && eventCount != expectedCount {
		return fmt.Errorf("eventCount=%d, expected %d", eventCount, expectedCount)
	}
	return err
}
