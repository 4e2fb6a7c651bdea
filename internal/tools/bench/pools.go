package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const (
	// creationsPerSite is the concurrency of creations. Each waits for other sites.
	creationsPerSite = 200
	// creationTimeout allows for one round of concurrent creations and settleTime.
	creationTimeout = 3 * time.Second
	// settleTime lets the rights of new pools reach the shards.
	settleTime = 500 * time.Millisecond
)

// CreatePools creates the workload's pools, which must not exist yet. Those with an opening time are left to SendPart.
func (run *Run) CreatePools(ctx context.Context) error {
	if err := run.checkCluster(); err != nil {
		return err
	}
	return run.createPools(ctx, run.listPoolRequests(time.Time{}))
}

// listPoolRequests returns the pools that have an opening time, or the others if start is zero.
func (run *Run) listPoolRequests(start time.Time) (requests []client.PoolRequest) {
	for index, group := range run.Workload.RangeGroups {
		if (group.OpensAt == 0) == start.IsZero() {
			request, ancestors := client.PoolRequest{Name: run.Cluster.FormatPoolName(index), Limit: group.Limit, OpensAt: start.Add(group.OpensAt.GetDuration())}, run.Workload.ListAncestors(index)
			if len(ancestors) > 0 {
				request.Parent = run.Cluster.FormatPoolName(ancestors[0])
			}
			requests = append(requests, request)
		}
	}
	return requests
}

// selectStart also creates the pools whose opening time depends on the start. Every part does so, with the same values.
func (run *Run) selectStart(ctx context.Context) (time.Time, error) {
	start := cmp.Or(run.Start, time.Now().Add(startDelay))
	if poolCount := len(run.listPoolRequests(start)); poolCount > 0 {
		start = cmp.Or(run.Start, start.Add(creationTimeout*time.Duration(1+poolCount/creationsPerSite)))
		if err := run.createPools(ctx, run.listPoolRequests(start)); err != nil {
			return start, err
		}
	}
	if lateness := time.Since(start); lateness > 0 {
		return start, fmt.Errorf("start=%s passed %v before this part was ready", start.Format(time.RFC3339), lateness.Round(time.Millisecond))
	}
	return start, nil
}

// createPools uses clients in all sites.
func (run *Run) createPools(ctx context.Context, requests []client.PoolRequest) error {
	run.Observer.ReportEvent(fmt.Sprintf("creating the pools (%d)", len(requests)))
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
	// A parent precedes its children in requests.
	creations := map[string]chan struct{}{}
	for index := 0; index < len(requests) && groupCtx.Err() == nil; index++ {
		parentCreation, creation := creations[requests[index].Parent], make(chan struct{})
		creations[requests[index].Name] = creation
		group.Go(func() error {
			defer close(creation)
			if parentCreation != nil {
				<-parentCreation
			}
			return run.createPool(groupCtx, clients[index%len(clients)], requests[index], index == 0)
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	sleepFor(ctx, settleTime)
	return nil
}

func (run *Run) createPool(ctx context.Context, connected *client.Client, request client.PoolRequest, isFirst bool) error {
	ctx, cancel := context.WithTimeout(ctx, run.DrainTimeout)
	defer cancel()
	name := request.Name
	// CreatePool cannot tell an earlier run from its own retry.
	if isFirst && request.OpensAt.IsZero() {
		if _, err := connected.GetPool(ctx, name); err == nil {
			return fmt.Errorf("pool=%s exists already, so run=%s was used before", name, run.Cluster.RunID)
		}
	}
	if _, err := connected.CreatePool(ctx, request); err != nil {
		return fmt.Errorf("create pool=%s: %w", name, err)
	}
	return nil
}

// summarizeCreations returns the history of CreatePools, which ends before any part starts.
func summarizeCreations(pools []workload.IdealPool, options history.Options) *history.Summary {
	var calls []history.Call
	for index, pool := range pools {
		calls = append(calls, history.Call{
			Operation: history.OperationCreate, Pool: uint32(index), Quantity: pool.Limit, OpensAt: pool.OpensAt,
			Start: -time.Hour, End: -time.Hour, Result: history.ResultOK,
		})
	}
	summarizer := history.NewSummarizer(options)
	summarizer.Add(calls)
	return summarizer.Finish()
}
