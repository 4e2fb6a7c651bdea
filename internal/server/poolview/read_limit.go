package poolview

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// readBaseCost is what a read costs beside its pools, in pools: its messages, and a commit at each shard.
	readBaseCost = 64
	// These are the full pages that may be in progress. A view thus runs about 130 audits of single pools at once.
	viewPageCount       = 8
	aggregatorPageCount = 2 * viewPageCount
	viewQueueTimeout    = time.Second
	// aggregatorQueueTimeout leaves siteTimeout for the audit itself within siteAuditTimeout.
	aggregatorQueueTimeout = 300 * time.Millisecond
)

// readLimit bounds the reads in progress by their pools. A burst of reads that no cache absorbs would otherwise take the
// memory and the event loops that sales need.
type readLimit struct {
	slots        *semaphore.Weighted
	queueTimeout time.Duration
}

func newReadLimit(pageCount int64, queueTimeout time.Duration) readLimit {
	return readLimit{semaphore.NewWeighted(pageCount * (readBaseCost + MaxAuditPageSize)), queueTimeout}
}

// admitRead waits in order of arrival, and reports false after queueTimeout. Otherwise the caller must call finishRead.
func (limit readLimit) admitRead(poolCount int) bool {
	ctx, cancel := context.WithTimeout(context.Background(), limit.queueTimeout)
	defer cancel()
	return limit.slots.Acquire(ctx, int64(readBaseCost+poolCount)) == nil
}

func (limit readLimit) finishRead(poolCount int) {
	limit.slots.Release(int64(readBaseCost + poolCount))
}
