package poolview

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// auditBaseCost is what an audit costs beside its pools, in pools: its messages, and a commit at each shard.
	auditBaseCost = 64
	// These are the full pages that may be in progress. A view thus runs about 130 audits of single pools at once.
	viewPageCount       = 8
	aggregatorPageCount = 2 * viewPageCount
	viewQueueTimeout    = time.Second
	// aggregatorQueueTimeout leaves siteTimeout for the audit itself within siteAuditTimeout.
	aggregatorQueueTimeout = 300 * time.Millisecond
)

// auditLimit bounds the audits in progress by their pools. No cache absorbs an audit, so a burst of them would
// otherwise take the memory and the event loops that sales need.
type auditLimit struct {
	slots        *semaphore.Weighted
	queueTimeout time.Duration
}

func newAuditLimit(pageCount int64, queueTimeout time.Duration) auditLimit {
	return auditLimit{semaphore.NewWeighted(pageCount * (auditBaseCost + MaxAuditPageSize)), queueTimeout}
}

// admitAudit waits in order of arrival, and reports false after queueTimeout. Otherwise the caller must call finishAudit.
func (limit auditLimit) admitAudit(poolCount int) bool {
	ctx, cancel := context.WithTimeout(context.Background(), limit.queueTimeout)
	defer cancel()
	return limit.slots.Acquire(ctx, int64(auditBaseCost+poolCount)) == nil
}

func (limit auditLimit) finishAudit(poolCount int) {
	limit.slots.Release(int64(auditBaseCost + poolCount))
}
