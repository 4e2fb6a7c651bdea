package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// poolLimits has pools that stay near their limit, where oversell and a false sold_out can show, and one that never sells out.
var poolLimits = []int64{8, 20, 50, ampleLimit}

const ampleLimit = 1_000_000_000

// Workload configures a Load. Loads with the same PoolPrefix share their pools.
type Workload struct {
	PoolPrefix      string
	OrdersPerSecond int
	Seed            uint64
	// Timeout limits the wait for a pool's creation, and for the open orders at the end.
	Timeout time.Duration
}

// Load starts orders at a fixed rate, however slow the responses are. To bound the retries in an outage,
// it skips the orders of a pool that has OrdersPerSecond open ones.
type Load struct {
	client       *Client
	workload     Workload
	stopArrivals chan struct{}
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup
	// openRequests has a channel as the key for each undecided request, which is closed when the request ends.
	openRequests sync.Map
}

// CreatePool creates a pool, unless it exists with that limit.
func (client *Client) CreatePool(ctx context.Context, pool string, limit int64, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := client.SendUntilDecided(ctx, client.GetRoute(0), record.Request{Operation: record.CreatePool, Pool: pool, Quantity: limit})
	if err == nil && !response.IsSuccess() {
		return fmt.Errorf("create pool=%s: %s", pool, response.Body)
	}
	return err
}

// StartLoad creates the workload's pools, and sends orders until Stop is called.
func (client *Client) StartLoad(ctx context.Context, workload Workload) (*Load, error) {
	var pools []loadPool
	for _, limit := range poolLimits {
		name := fmt.Sprintf("%s-%d", workload.PoolPrefix, limit)
		if err := client.CreatePool(ctx, name, limit, workload.Timeout); err != nil {
			return nil, err
		}
		pools = append(pools, loadPool{name, limit == ampleLimit, make(chan struct{}, workload.OrdersPerSecond)})
	}
	ctx, cancel := context.WithCancel(ctx)
	load := &Load{client: client, workload: workload, stopArrivals: make(chan struct{}), cancel: cancel}
	load.goroutines.Go(func() { load.generateOrders(ctx, pools) })
	return load, nil
}

type loadPool struct {
	name      string
	isAmple   bool
	semaphore chan struct{}
}

func (load *Load) generateOrders(ctx context.Context, pools []loadPool) {
	start, interval := time.Now(), time.Second/time.Duration(load.workload.OrdersPerSecond)
	for index := uint64(0); ; index++ {
		select {
		case <-time.After(time.Until(start.Add(time.Duration(index) * interval))):
		case <-load.stopArrivals:
			return
		}
		random := rand.New(rand.NewPCG(load.workload.Seed, index))
		pool := pools[random.IntN(len(pools))]
		select {
		case pool.semaphore <- struct{}{}:
			load.goroutines.Go(func() {
				load.runOrder(ctx, pool, random)
				<-pool.semaphore
			})
		default:
		}
	}
}

// sendRequest returns an undecided response only if ctx has ended.
func (load *Load) sendRequest(ctx context.Context, route Route, request record.Request) record.Response {
	done := make(chan struct{})
	load.openRequests.Store(done, nil)
	defer load.openRequests.Delete(done)
	defer close(done)
	response, _ := load.client.SendUntilDecided(ctx, route, request)
	return response
}

// WaitForOpenRequests waits until the requests that are open now have been decided.
func (load *Load) WaitForOpenRequests(ctx context.Context) error {
	var requests []chan struct{}
	for done := range load.openRequests.Range {
		requests = append(requests, done.(chan struct{}))
	}
	for _, done := range requests {
		select {
		case <-done:
		case <-ctx.Done():
			return fmt.Errorf("wait for the open requests of the load: %w", ctx.Err())
		}
	}
	return nil
}

// Stop ends the arrivals, and abandons the orders that are still open after the workload's Timeout.
func (load *Load) Stop() {
	close(load.stopArrivals)
	timer := time.AfterFunc(load.workload.Timeout, load.cancel)
	load.goroutines.Wait()
	timer.Stop()
	load.cancel()
}
