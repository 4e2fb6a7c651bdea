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
	// creationsPerSite is the concurrency of creations. Each waits for other sites.
	creationsPerSite = 200
	// settleTime lets the rights of new pools reach the shards.
	settleTime = 500 * time.Millisecond
)

// CreatePools creates the workload's pools, which must not exist yet, through clients in all sites.
func (run *Run) CreatePools(ctx context.Context) error {
	if err := run.checkCluster(); err != nil {
		return err
	}
	limits := run.Workload.ListLimits()
	run.Observer.ReportEvent(fmt.Sprintf("creating the pools (%d)", len(limits)))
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
	group.SetLimit(creationsPerSite * len(clients))
	for index := 0; index < len(limits) && groupCtx.Err() == nil; index++ {
		group.Go(func() error {
			return run.createPool(groupCtx, clients[index%len(clients)], uint32(index), limits[index])
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	sleepFor(ctx, settleTime)
	return nil
}

func (run *Run) createPool(ctx context.Context, connected *client.Client, index uint32, limit int64) error {
	ctx, cancel := context.WithTimeout(ctx, run.DrainTimeout)
	defer cancel()
	name := run.Cluster.FormatPoolName(index)
	// CreatePool cannot tell an earlier run from its own retry.
	if index == 0 {
		if _, err := connected.GetPool(ctx, name); err == nil {
			return fmt.Errorf("pool=%s exists already, so run=%s was used before", name, run.Cluster.RunID)
		}
	}
	if _, err := connected.CreatePool(ctx, client.PoolRequest{Name: name, Limit: limit}); err != nil {
		return fmt.Errorf("create pool=%s: %w", name, err)
	}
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
