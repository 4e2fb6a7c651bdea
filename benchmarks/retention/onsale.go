package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"
)

// compactionDelay counts from the launch of an on-sale, which precedes its traffic by about 2 s.
const compactionDelay = 4 * time.Second

// measureOnSale alternates on-sales that run alone, beside consumers and beside a compaction.
func (bed *testbed) measureOnSale(ctx context.Context) (err error) {
	for round := range *roundCount + 1 {
		err = errors.Join(err, bed.createPool(ctx, fmt.Sprint("deleted-", round), 1<<40))
	}
	// The pools are interleaved, so each compaction also copies the records of the later ones.
	err = errors.Join(err, bed.sendAttempts(ctx, (*roundCount+1)**attemptCount, 0, func(index int) string { return fmt.Sprint("deleted-", index/7%(*roundCount+1)) }))
	consumers := make([]consumer, len(bed.clients))
	for round := 0; round < *roundCount && err == nil; round++ {
		err = errors.Join(bed.runOnSale(ctx, "alone"),
			bed.followFeeds(ctx, consumers, func() error { return nil }),
			bed.followFeeds(ctx, consumers, func() error { return bed.runOnSale(ctx, "feed") }),
			bed.deletePool(ctx, fmt.Sprint("deleted-", round), compactionDelay))
		var compaction errgroup.Group
		compaction.Go(func() error {
			time.Sleep(compactionDelay)
			defer func(startedAt time.Time) { fmt.Printf("compacted in %.1f s\n", time.Since(startedAt).Seconds()) }(time.Now())
			return bed.waitForCompaction(ctx)
		})
		err = errors.Join(err, bed.runOnSale(ctx, "compaction"), compaction.Wait())
	}
	return err
}

func (bed *testbed) runOnSale(ctx context.Context, label string) error {
	summary, err := exec.CommandContext(ctx, *executable, "bench", *workloadPath, "--dir", bed.Directory, "--driver", "client", "--summary").Output()
	fmt.Printf("%s: %s", label, summary)
	return err
}
