package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/history"
)

const (
	minAuditBackoff = 250 * time.Millisecond
	maxAuditBackoff = 2 * time.Second
)

// AuditPools audits every pool, and repeats that while some audits are incomplete or unsettled, until none of
// them has settled for run.DrainTimeout. Every part must have finished.
func (run *Run) AuditPools(ctx context.Context) (*Record, error) {
	run.Observer.ReportEvent("auditing every pool")
	record := run.newRecord()
	record.Start, record.Audits = time.Now(), makeIncompleteAudits(len(run.Workload.ListLimits()))
	if err := run.auditUntilSettled(ctx, record); err != nil {
		record.Problems = []string{"audit the pools: " + err.Error()} // The history may still show why.
	}
	return record, ctx.Err()
}

func makeIncompleteAudits(poolCount int) []history.Audit {
	audits := make([]history.Audit, poolCount)
	for index := range audits {
		audits[index].Pool = uint32(index)
	}
	return audits
}

func (run *Run) auditUntilSettled(ctx context.Context, record *Record) error {
	connected, err := run.Cluster.ConnectClient(ctx, 0)
	if err != nil {
		return err
	}
	defer connected.Close()
	pendingCount, err := run.auditUnsettledPools(ctx, connected, record.Audits)
	record.AuditDuration = time.Since(record.Start)
	progressAt, backoff := time.Now(), minAuditBackoff
	for err == nil && pendingCount > 0 && time.Since(progressAt) < run.DrainTimeout && sleepFor(ctx, backoff) {
		run.Observer.ReportEvent(fmt.Sprintf("repeating the incomplete or unsettled audits (%d)", pendingCount))
		previousCount := pendingCount
		if pendingCount, err = run.auditUnsettledPools(ctx, connected, record.Audits); pendingCount < previousCount {
			progressAt = time.Now()
		}
		backoff = min(2*backoff, maxAuditBackoff)
	}
	return err
}

func isSettled(audit history.Audit) bool { return audit.Balanced && audit.InFlight == 0 }

// auditUnsettledPools replaces each unsettled element of audits, and counts those that stay unsettled.
func (run *Run) auditUnsettledPools(ctx context.Context, connected *client.Client, audits []history.Audit) (pendingCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, run.DrainTimeout)
	defer cancel()
	list, err := connected.AuditPools(ctx, run.Cluster.RunID)
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return 0, err
	}
	auditsByName := make(map[string]client.Audit, len(list.Audits))
	for _, audit := range list.Audits {
		auditsByName[audit.Name] = audit
	}
	for index, previous := range audits {
		if isSettled(previous) {
			continue
		}
		audit := auditsByName[run.Cluster.FormatPoolName(previous.Pool)] // A pool that is not listed stays incomplete.
		audits[index] = history.Audit{
			Pool: previous.Pool, Limit: audit.Limit, Allocated: audit.Allocated, Free: audit.Free,
			InFlight: audit.InFlight, Complete: audit.Complete, Balanced: audit.Balanced,
		}
		if !isSettled(audits[index]) {
			pendingCount++
		}
	}
	return pendingCount, nil
}
