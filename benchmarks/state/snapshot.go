package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/escrowd/escrowd/client"
)

// measureRebuild times an empty node from its start until it is ready, which requires all its voters to have caught up.
func (site *site) measureRebuild(ctx context.Context) error {
	node := site.getNode(0)
	if err := errors.Join(site.createState(ctx), site.cluster.KillNode(node.Name), site.cluster.WipeNode(node.Name), sleepFor(ctx, time.Second)); err != nil {
		return err
	}
	startedAt := time.Now()
	result, err := site.runUnderLoad(ctx, func(ctx context.Context) error {
		return errors.Join(site.cluster.StartNode(node.Name), site.cluster.WaitUntilReady(ctx))
	})
	seconds := time.Since(startedAt).Seconds()
	byteCount, sizeErr := sumRecordLogSizes(node.DataDirectory)
	if err = errors.Join(err, sizeErr); err != nil || result.failureCount > 0 {
		return fmt.Errorf("failureCount=%d: %w", result.failureCount, err)
	}
	megabytes := float64(byteCount) / 1e6
	fmt.Printf("rebuilt %.0f MB of records in %.1f s, %.0f MB/s; waits: p99 %v, longest %v\n", megabytes, seconds, megabytes/seconds,
		result.getPercentile(99).Round(100*time.Microsecond), result.getPercentile(100).Round(time.Millisecond))
	return nil
}

func sumRecordLogSizes(directory string) (byteCount int64, err error) {
	paths, err := filepath.Glob(filepath.Join(directory, "shard-*.records*"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil { // A temporary file may have been renamed.
			byteCount += info.Size()
		}
	}
	return byteCount, err
}

// measureOnlyFollower lets node 2 miss every hold. It then kills node 1 and starts node 2, and times the first grant of each shard.
func (site *site) measureOnlyFollower(ctx context.Context) error {
	behind, failed := site.getNode(2).Name, site.getNode(1).Name
	err := errors.Join(site.createPools(ctx), site.waitUntilRecovered(ctx), site.cluster.KillNode(behind), site.grantUnits(ctx, site.holdCount, time.Hour))
	if err != nil {
		return err
	}
	startedAt := time.Now()
	if err := errors.Join(site.cluster.KillNode(failed), site.cluster.StartNode(behind)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	err = callConcurrently(ctx, nodeCount, func(ctx context.Context, shardIndex int) error {
		// A short timeout keeps the client's backoff out of the result.
		request := client.GrantRequest{ID: fmt.Sprintf("@%s/%d:first", site.client.GetSite(), shardIndex), Pool: formatPoolName(0), Quantity: 1}
		for ctx.Err() == nil {
			attemptCtx, cancel := context.WithTimeout(ctx, pollInterval)
			_, err := site.client.Grant(attemptCtx, request)
			if cancel(); err == nil {
				site.grantedCount.Add(1)
				return nil
			}
		}
		return ctx.Err()
	})
	if err == nil {
		fmt.Printf("every shard granted again after %.2f s\n", time.Since(startedAt).Seconds())
	}
	return err
}
