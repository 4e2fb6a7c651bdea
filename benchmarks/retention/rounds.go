package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

const (
	pollInterval = 100 * time.Millisecond
	megabyte     = 1e6
)

// measureRounds creates, sells out and deletes one pool per round. One attempt in 1,000 goes to a pool that stays.
func (bed *testbed) measureRounds(ctx context.Context) error {
	const keptPool = "kept"
	if err := bed.createPool(ctx, keptPool, 1<<40); err != nil {
		return err
	}
	fmt.Println("per node, in MB: record logs, data directory, index, resident memory")
	fmt.Printf("start: %s\n", bed.formatUsage(ctx))
	for round := range *roundCount {
		pool := fmt.Sprint("round-", round)
		err := errors.Join(bed.createPool(ctx, pool, 60_000), bed.sendAttempts(ctx, *attemptCount, 0, func(index int) string {
			if index%1000 == 0 {
				return keptPool
			}
			return pool
		}))
		soldOutUsage := bed.formatUsage(ctx)
		err = errors.Join(err, bed.deletePool(ctx, pool, 0))
		freedAt := time.Now()
		if err := errors.Join(err, bed.waitForCompaction(ctx)); err != nil {
			return err
		}
		time.Sleep(*idleTime - time.Since(freedAt))
		fmt.Printf("round %2d: sold out: %s; %.1f s after the retention: %s;", round+1, soldOutUsage, time.Since(freedAt).Seconds(), bed.formatUsage(ctx))
		restartTime, err := bed.measureRestart(ctx)
		if err != nil {
			return err
		}
		fmt.Printf(" restart: %.2f s\n", restartTime.Seconds())
	}
	return nil
}

// deletePool returns at leadTime before the end of the pool's retention.
func (bed *testbed) deletePool(ctx context.Context, pool string, leadTime time.Duration) error {
	if err := bed.clients[0].DeletePool(ctx, pool, true); err != nil {
		return err
	}
	select {
	case <-time.After(timing.MinEventRetention - leadTime):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// waitForCompaction returns once every replica has compacted the records of the freed pools.
func (bed *testbed) waitForCompaction(ctx context.Context) (err error) {
	time.Sleep(2 * pollInterval) // Followers learn of a freed pool after the next heartbeat.
	for siteIndex := range bed.clients {
		for _, address := range bed.ListAddresses(siteIndex) {
			err = errors.Join(err, bed.waitForMetric(ctx, address, "escrowd_pending_compactions", 0))
		}
	}
	return err
}

func (bed *testbed) waitForMetric(ctx context.Context, address, name string, expected float64) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		if getValue, err := bed.ReadMetrics(ctx, address); err == nil && getValue(name) == expected {
			return nil
		}
	}
	return fmt.Errorf("wait for %s=%v at address=%s: %w", name, expected, address, ctx.Err())
}

// formatUsage describes the first node, which is never restarted.
func (bed *testbed) formatUsage(ctx context.Context) string {
	manifest, manifestErr := devcluster.ReadManifest(bed.Directory)
	getValue, err := bed.ReadMetrics(ctx, bed.ListAddresses(0)[0])
	if err = errors.Join(err, manifestErr); err != nil {
		return err.Error()
	}
	var directoryBytes int64
	entries, _ := os.ReadDir(manifest.Sites[0].Nodes[0].DataDirectory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			directoryBytes += info.Size()
		}
	}
	return fmt.Sprintf("%.1f, %.0f, %.1f, %.0f", getValue("escrowd_record_log_bytes")/megabyte, float64(directoryBytes)/megabyte,
		getValue("escrowd_record_index_bytes")/megabyte, getValue("process_resident_memory_bytes")/megabyte)
}

// measureRestart kills the second node, and returns the time from its start until it is ready.
func (bed *testbed) measureRestart(ctx context.Context) (time.Duration, error) {
	nodes := []string{bed.Cluster.Cluster.Sites[0].Nodes[1].Name}
	err := devcluster.SendFault(ctx, bed.Directory, devcluster.Fault{Action: "kill", Nodes: nodes})
	startedAt := time.Now()
	err = errors.Join(err, devcluster.SendFault(ctx, bed.Directory, devcluster.Fault{Action: "start", Nodes: nodes}),
		bed.waitForMetric(ctx, bed.ListAddresses(0)[1], "escrowd_ready", 1))
	return time.Since(startedAt), err
}
