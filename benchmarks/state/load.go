package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

const (
	poolLimit          = 1_000_000_000
	maxConcurrentCalls = 4096
	maxAuditedPools    = 100
	callTimeout        = 10 * time.Second
	// Every holdPeriod-th grant of the load is a hold of loadHoldTTL, so that expiries run during the faults.
	holdPeriod  = 4
	loadHoldTTL = 2 * time.Second
)

func formatPoolName(index int) string { return "pool-" + strconv.Itoa(index) }

func (site *site) getNode(index int) devcluster.ManifestNode {
	return site.cluster.GetManifest().Sites[0].Nodes[index]
}

// createState stores the pools, the grants, and holds that outlast the run.
func (site *site) createState(ctx context.Context) error {
	startedAt := time.Now()
	err := errors.Join(site.createPools(ctx), site.grantUnits(ctx, site.grantCount, 0), site.grantUnits(ctx, site.holdCount, time.Hour))
	if err != nil {
		return fmt.Errorf("create the state: %w", err)
	}
	fmt.Printf("created %d pools, %d grants and %d holds in %.1f s\n", site.poolCount, site.grantCount, site.holdCount, time.Since(startedAt).Seconds())
	return site.waitUntilRecovered(ctx)
}

func (site *site) createPools(ctx context.Context) error {
	return callConcurrently(ctx, site.poolCount, func(ctx context.Context, index int) error {
		_, err := site.client.CreatePool(ctx, client.PoolRequest{Name: formatPoolName(index), Limit: poolLimit})
		return err
	})
}

func (site *site) grantUnits(ctx context.Context, grantCount int, ttl time.Duration) error {
	return callConcurrently(ctx, grantCount, func(ctx context.Context, index int) error { return site.grantUnit(ctx, index%site.poolCount, ttl) })
}

// sumAudits adds up the audits of at most maxAuditedPools pools.
func (site *site) sumAudits(ctx context.Context) (allocated, held int64, err error) {
	for index := range min(site.poolCount, maxAuditedPools) {
		audit, err := site.client.AuditPool(ctx, formatPoolName(index))
		if err != nil || !audit.Complete || audit.Limit != poolLimit {
			return 0, 0, fmt.Errorf("audit=%+v must be complete with limit=%d: %w", audit, poolLimit, err)
		}
		allocated, held = allocated+audit.Allocated, held+audit.Held
	}
	return allocated, held, nil
}

func (site *site) auditPools(ctx context.Context) error {
	allocated, held, err := site.sumAudits(ctx)
	if err == nil && allocated-held != site.grantedCount.Load() {
		return fmt.Errorf("the audits have allocated=%d and held=%d, but grantedCount=%d", allocated, held, site.grantedCount.Load())
	}
	return err
}

func callConcurrently(ctx context.Context, callCount int, call func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for worker := range maxConcurrentCalls {
		group.Go(func() (err error) {
			for index := worker; index < callCount && err == nil; index += maxConcurrentCalls {
				err = call(ctx, index)
			}
			return err
		})
	}
	return group.Wait()
}

func (site *site) grantUnit(ctx context.Context, poolIndex int, ttl time.Duration) error {
	_, err := site.client.Grant(ctx, client.GrantRequest{ID: site.client.NewID(), Pool: formatPoolName(poolIndex), Quantity: 1, TTL: ttl})
	if err == nil && ttl == 0 && poolIndex < maxAuditedPools {
		site.grantedCount.Add(1)
	}
	return err
}

// loadResult times each call from its scheduled start to its final response, retries included.
type loadResult struct {
	waits        []time.Duration
	failureCount int
}

func (result loadResult) getPercentile(percent int) time.Duration {
	return result.waits[(len(result.waits)-1)*percent/100]
}

// runUnderLoad returns the sorted waits of the load that ran beside action.
func (site *site) runUnderLoad(ctx context.Context, action func(context.Context) error) (result loadResult, err error) {
	stop := make(chan struct{})
	go func() {
		defer close(stop)
		err = action(ctx)
	}()
	result = site.runLoad(ctx, stop)
	slices.Sort(result.waits)
	return result, err
}

// runLoad sends grants in an open loop until stop is closed. Half go to a few busy pools, and half to any pool.
func (site *site) runLoad(ctx context.Context, stop <-chan struct{}) (result loadResult) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	busyPools := rand.NewZipf(random, 1.2, 1, uint64(site.poolCount-1))
	startedAt := time.Now()
	for index := 0; ; index++ {
		scheduledAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(site.grantRate))
		select {
		case <-stop:
			calls.Wait()
			return result
		case <-time.After(time.Until(scheduledAt)):
		}
		poolIndex, ttl := random.IntN(site.poolCount), time.Duration(0)
		if random.IntN(2) == 0 {
			poolIndex = int(busyPools.Uint64())
		}
		if index%holdPeriod == 0 {
			ttl = loadHoldTTL
		}
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			err := site.grantUnit(ctx, poolIndex, ttl)
			mutex.Lock()
			defer mutex.Unlock()
			if result.waits = append(result.waits, time.Since(scheduledAt)); err != nil {
				result.failureCount++
			}
		})
	}
}
