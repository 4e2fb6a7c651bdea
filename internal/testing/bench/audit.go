package bench

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/testing/history"
)

const (
	minAuditBackoff = 250 * time.Millisecond
	maxAuditBackoff = 2 * time.Second
	// repeatedAuditsPerSite is lower than poolCallsPerSite, because the audits' own load can make a shard time out.
	repeatedAuditsPerSite = 50
)

// AuditPools audits every pool, and repeats the audits that are incomplete or unsettled until none of
// them has settled for run.DrainTimeout. Every part must have finished.
func (run *Run) AuditPools(ctx context.Context) (*Record, error) {
	run.Observer.ReportEvent("auditing every pool")
	record := run.newRecord()
	record.Start, record.Audits = time.Now(), make([]history.Audit, len(run.Workload.ListLimits()))
	for index := range record.Audits {
		record.Audits[index].Pool = uint32(index)
	}
	pendingCount, err := run.auditUnsettledPools(ctx, poolCallsPerSite, record.Audits)
	progressAt, backoff := time.Now(), minAuditBackoff
	for err == nil && pendingCount > 0 && time.Since(progressAt) < run.DrainTimeout && sleepFor(ctx, backoff) {
		run.Observer.ReportEvent(fmt.Sprintf("repeating the incomplete or unsettled audits (%d)", pendingCount))
		previousCount := pendingCount
		if pendingCount, err = run.auditUnsettledPools(ctx, repeatedAuditsPerSite, record.Audits); pendingCount < previousCount {
			progressAt = time.Now()
		}
		backoff = min(2*backoff, maxAuditBackoff)
	}
	if err != nil {
		record.Problems = []string{"audit the pools: " + err.Error()} // The history may still show why.
	}
	return record, ctx.Err()
}

func isSettled(audit history.Audit) bool { return audit.Balanced && audit.InFlight == 0 }

// auditUnsettledPools replaces each unsettled element of audits, and counts those that stay unsettled.
func (run *Run) auditUnsettledPools(ctx context.Context, callsPerSite int, audits []history.Audit) (int64, error) {
	var pendingCount atomic.Int64
	err := run.forEachPool(ctx, callsPerSite, func(ctx context.Context, connected *client.Client, index uint32, _ int64) error {
		if isSettled(audits[index]) {
			return nil
		}
		audit, err := connected.AuditPool(ctx, run.Cluster.FormatPoolName(index))
		if err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		audits[index] = history.Audit{
			Pool: index, Limit: audit.Limit, Allocated: audit.Allocated, Free: audit.Free,
			InFlight: audit.InFlight, Complete: audit.Complete, Balanced: audit.Balanced,
		}
		if !isSettled(audits[index]) {
			pendingCount.Add(1)
		}
		return nil
	})
	return pendingCount.Load(), err
}
