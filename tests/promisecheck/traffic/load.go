package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// poolLimits has pools that stay near their limit, where oversell and a false sold_out can show, and one that never sells out.
var poolLimits = []int64{8, 20, 50, ampleLimit}

const ampleLimit = 1_000_000_000

// Workload configures a Load. Loads with the same PoolPrefix share their pools.
type Workload struct {
	PoolPrefix string
	// OrdersPerSecond is the rate of basic orders, and also that of checkouts. Tour orders have a third of it.
	OrdersPerSecond int
	Seed            uint64
	// Timeout limits the wait for a pool's creation, and for the open orders at the end.
	Timeout time.Duration
	// IsBasic omits availability reads, and the checkouts, sales, tours and feeds that earlier releases lack.
	IsBasic bool
	// HasRemoteWrites prepares for a settlement: it makes some writes remotely durable, and serializes those that have an id in their order.
	HasRemoteWrites bool
	// ReusesIDs sends grants with the ids of deleted pools, which earlier releases accept.
	ReusesIDs bool
}

// Load starts orders at a fixed rate, however slow the responses are. To bound the retries in an outage,
// it skips the orders of a pool that has OrdersPerSecond open ones.
type Load struct {
	client   *Client
	workload Workload
	// arrivals ends when no further order may start.
	arrivals     context.Context
	stopArrivals context.CancelFunc
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup
	// openRequests has a channel as the key for each undecided request, which is closed when the request ends.
	openRequests sync.Map
}

// CreatePool creates a pool, unless it exists with that limit.
func (client *Client) CreatePool(ctx context.Context, pool string, limit int64, timeout time.Duration) error {
	return client.RequireSuccess(ctx, client.GetRoute(0), record.Request{Operation: record.CreatePool, Pool: pool, Quantity: limit}, timeout)
}

// SendWithTimeout is SendUntilDecided with a timeout.
func (client *Client) SendWithTimeout(ctx context.Context, route Route, request record.Request, timeout time.Duration) (record.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return client.SendUntilDecided(ctx, route, request)
}

// RequireSuccess repeats a request until it is decided, and returns an error unless it succeeds within timeout.
func (client *Client) RequireSuccess(ctx context.Context, route Route, request record.Request, timeout time.Duration) error {
	response, err := client.SendWithTimeout(ctx, route, request, timeout)
	if err == nil && !response.IsSuccess() {
		return fmt.Errorf("operation=%s on pool=%s: expected a success, got %s", request.Operation, request.Pool, response.Body)
	}
	return err
}

// StartLoad creates the workload's pools, and sends orders until Stop is called.
func (client *Client) StartLoad(ctx context.Context, workload Workload) (*Load, error) {
	load := &Load{client: client, workload: workload}
	pools, err := load.createPools(ctx)
	if err != nil {
		return nil, err
	}
	ctx, load.cancel = context.WithCancel(ctx)
	load.arrivals, load.stopArrivals = context.WithCancel(ctx)
	load.goroutines.Go(func() {
		load.generateOrders(ctx, pools[:len(poolLimits)], workload.OrdersPerSecond, workload.Seed, func(order *order) { order.runScript(orderScripts) })
	})
	if workload.IsBasic {
		return load, nil
	}
	load.goroutines.Go(func() {
		load.generateOrders(ctx, pools, workload.OrdersPerSecond, ^workload.Seed, func(order *order) { order.runCheckout(pools) })
	})
	for _, pool := range pools[len(poolLimits):] {
		load.goroutines.Go(func() { load.runSales(ctx, pool, rand.New(rand.NewPCG(uint64(pool.limit), workload.Seed))) })
	}
	for site := range client.siteEndpoints {
		load.goroutines.Go(func() { client.followFeed(load.arrivals, site, rand.New(rand.NewPCG(0, workload.Seed))) })
	}
	if err := errors.Join(load.startAvailabilityReads(ctx, pools), load.startTour(ctx)); err != nil {
		load.Stop()
		return nil, err
	}
	return load, nil
}

// loadPool is a permanent pool, or the current pool of a sequence of sales.
type loadPool struct {
	name  atomic.Value
	limit int64
}

func (pool *loadPool) getName() string { return pool.name.Load().(string) }

func (pool *loadPool) isScarce() bool { return pool.limit != ampleLimit }

// createPools returns the permanent pools, followed by those of the sales.
func (load *Load) createPools(ctx context.Context) ([]*loadPool, error) {
	var creations []record.Request
	for _, limit := range poolLimits {
		creations = append(creations, record.Request{Operation: record.CreatePool, Pool: fmt.Sprintf("%s-%d", load.workload.PoolPrefix, limit), Quantity: limit})
	}
	if !load.workload.IsBasic {
		for _, limit := range saleLimits {
			creations = append(creations, load.makeSale(limit))
		}
	}
	var pools []*loadPool
	for _, creation := range creations {
		if err := load.client.RequireSuccess(ctx, load.client.GetRoute(0), creation, load.workload.Timeout); err != nil {
			return nil, err
		}
		pool := &loadPool{limit: creation.Quantity}
		pool.name.Store(creation.Pool)
		pools = append(pools, pool)
	}
	return pools, nil
}

func (load *Load) generateOrders(ctx context.Context, pools []*loadPool, ordersPerSecond int, seed uint64, runOrder func(*order)) {
	openCounts := make([]atomic.Int64, len(pools))
	start, interval := time.Now(), time.Second/time.Duration(ordersPerSecond)
	for index := uint64(0); Sleep(load.arrivals, time.Until(start.Add(time.Duration(index)*interval))) == nil; index++ {
		random := rand.New(rand.NewPCG(seed, index))
		poolIndex := random.IntN(len(pools))
		if openCount := &openCounts[poolIndex]; openCount.Load() < int64(ordersPerSecond) {
			openCount.Add(1)
			load.goroutines.Go(func() {
				defer openCount.Add(-1)
				runOrder(load.makeOrder(ctx, pools[poolIndex], random))
			})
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
	load.stopArrivals()
	timer := time.AfterFunc(load.workload.Timeout, load.cancel)
	load.goroutines.Wait()
	timer.Stop()
	load.cancel()
}
