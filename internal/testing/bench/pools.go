package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/testing/history"
	"github.com/escrowd/escrowd/internal/testing/workload"
)

const (
	// poolCallsPerSite is the concurrency of creations and audits. Each waits for other sites.
	poolCallsPerSite = 200
	// settleTime lets the rights of new pools reach the shards.
	settleTime = 500 * time.Millisecond
)

// forEachPool calls operation concurrently for each pool, through clients in all sites. Each call's
// context ends after run.DrainTimeout.
func (run *Run) forEachPool(ctx context.Context, callsPerSite int, operation func(ctx context.Context, connected *client.Client, index uint32, limit int64) error) error {
	var clients []*client.Client
	for siteIndex := range run.Cluster.Cluster.Sites {
		connected, err := run.Cluster.ConnectClient(ctx, siteIndex)
		if err != nil {
			return err
		}
		defer connected.Close()
		clients = append(clients, connected)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(callsPerSite * len(clients))
	for index, limit := range run.Workload.ListLimits() {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(groupCtx, run.DrainTimeout)
			defer cancel()
			if err := operation(ctx, clients[index%len(clients)], uint32(index), limit); err != nil {
				return fmt.Errorf("pool=%s: %w", run.Cluster.FormatPoolName(uint32(index)), err)
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// CreatePools creates the workload's pools, which must not exist yet.
func (run *Run) CreatePools(ctx context.Context) error {
	if err := run.checkCluster(); err != nil {
		return err
	}
	run.Observer.ReportEvent(fmt.Sprintf("creating the pools (%d)", len(run.Workload.ListLimits())))
	err := run.forEachPool(ctx, poolCallsPerSite, func(ctx context.Context, connected *client.Client, index uint32, limit int64) error {
		name := run.Cluster.FormatPoolName(index)
		// CreatePool cannot tell an earlier run from its own retry.
		if index == 0 {
			if _, err := connected.GetPool(ctx, name); err == nil {
				return fmt.Errorf("it exists already, so run=%s was used before", run.Cluster.RunID)
			}
		}
		_, err := connected.CreatePool(ctx, client.PoolRequest{Name: name, Limit: limit})
		return err
	})
	if err != nil {
		return fmt.Errorf("create the pools: %w", err)
	}
	sleepFor(ctx, settleTime)
	return nil
}

// summarizeCreations returns the history of CreatePools, which ends before any part starts.
func summarizeCreations(pools []workload.IdealPool, options history.Options) *history.Summary {
	var calls []history.Call
	for index, pool := range pools {
		calls = append(calls, history.Call{
			Operation: history.OperationCreate, Pool: uint32(index), Quantity: pool.Limit,
			Start: -time.Hour, End: -time.Hour, Result: history.ResultOK,
		})
	}
	summarizer := history.NewSummarizer(options)
	summarizer.Add(calls)
	return summarizer.Finish()
}
