package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
)

const (
	poolLimit          = 1_000_000_000
	maxConcurrentCalls = 1000
	callTimeout        = 10 * time.Second
	// Every holdPeriod-th grant of the load is a hold of loadHoldTTL, so that expiries run during the faults.
	holdPeriod  = 4
	loadHoldTTL = 2 * time.Second
)

func formatPoolName(index int) string { return "pool-" + strconv.Itoa(index) }

func (site *site) createState(ctx context.Context) error {
	startedAt := time.Now()
	err := callConcurrently(ctx, site.poolCount, func(ctx context.Context, index int) error {
		_, err := site.client.CreatePool(ctx, client.PoolRequest{Name: formatPoolName(index), Limit: poolLimit})
		return err
	})
	if err != nil {
		return fmt.Errorf("create the pools: %w", err)
	}
	err = callConcurrently(ctx, site.holdCount, func(ctx context.Context, index int) error {
		return site.grantUnit(ctx, index%site.poolCount, time.Hour)
	})
	if err != nil {
		return fmt.Errorf("create the holds: %w", err)
	}
	fmt.Printf("created %d pools and %d holds in %.1f s\n", site.poolCount, site.holdCount, time.Since(startedAt).Seconds())
	return nil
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
	return err
}

// loadResult times each call from its scheduled start to its final response, retries included.
type loadResult struct {
	waits        []time.Duration
	failureCount int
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
