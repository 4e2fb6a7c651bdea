package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

// overloadSite sends a site more orders at once than it admits, for a pool that sells out, and then repeats the refused ones.
// Slow nodes make that an overload with little CPU, which concurrent scenarios need too.
func overloadSite(run *run) {
	const burstSize, maxBurstCount, repeatConcurrency = 12_000, 5, 256
	const pool = "overloaded"
	run.createPool(pool, burstSize/2)
	run.startLoad()
	run.injectFault("slow", "fra-0", "fra-1", "fra-2", "--stop", "100ms")
	var refused []record.Request
	hasOverload := false
	for burst := 0; burst < maxBurstCount && !hasOverload; burst++ {
		var undecided []record.Request
		undecided, hasOverload = run.sendBurst("fra-0", pool, burstSize)
		refused = append(refused, undecided...)
	}
	if !hasOverload {
		run.requireSuccess(errors.New("no order got 503 overloaded"))
	}
	run.resumeNodes(initialVoters...)
	run.expectProgress()
	run.logAction("repeat the refused orders")
	var repeats errgroup.Group
	repeats.SetLimit(repeatConcurrency)
	for index, request := range refused {
		repeats.Go(func() error {
			ctx, cancel := context.WithTimeout(run.ctx, run.getRequestTimeout())
			defer cancel()
			_, err := run.client.SendUntilDecided(ctx, run.client.GetRoute(index), request)
			return err
		})
	}
	run.requireSuccess(repeats.Wait())
}

// resumeSiteWithBacklog pauses a site while single requests keep arriving and are retried. They all reach it at once.
func resumeSiteWithBacklog(run *run) {
	const pool, pauseSeconds, ordersPerSecond = "backlog", 20, 600
	run.createPool(pool, pauseSeconds*ordersPerSecond/2)
	run.startLoad()
	endpoints := run.listEndpoints(initialVoters...)
	run.pauseNodes(initialVoters...)
	ctx, cancel := context.WithCancel(run.ctx)
	defer cancel()
	var orders errgroup.Group
	for range pauseSeconds {
		for index := range ordersPerSecond {
			route := traffic.Route{Endpoint: endpoints[index%len(endpoints)], HasFixedEndpoint: true}
			orders.Go(func() error {
				_, err := run.client.SendUntilDecided(ctx, route, run.makeGrant(route.Endpoint.Site, pool, 1))
				return err
			})
		}
		run.sleepFor(time.Second)
	}
	run.resumeNodes(initialVoters...)
	defer time.AfterFunc(run.options.ProgressTimeout, cancel).Stop()
	run.requireSuccess(orders.Wait())
	run.logAction("decide the backlog")
	run.expectProgress()
}

// sendBurst makes one attempt of each order on a node's stream. Some of them must be decided.
func (run *run) sendBurst(nodeName, pool string, orderCount int) (undecided []record.Request, hasOverload bool) {
	const streamDriverIndex = 3
	run.logAction("send %d orders to %s", orderCount, nodeName)
	route := traffic.Route{Endpoint: run.listEndpoints(nodeName)[0], DriverIndex: streamDriverIndex}
	var attempts sync.WaitGroup
	var isOverloaded atomic.Bool
	var mutex sync.Mutex
	for range orderCount {
		attempts.Go(func() {
			request := run.makeGrant(route.Endpoint.Site+"/0", pool, 1)
			if response := run.client.SendOnce(run.ctx, route, request); !response.IsDecided() {
				body, _ := record.ParseBody(response.Body) // The checks report a malformed body.
				isOverloaded.CompareAndSwap(false, response.Status == http.StatusServiceUnavailable && body.Reason == "overloaded")
				mutex.Lock()
				defer mutex.Unlock()
				undecided = append(undecided, request)
			}
		})
	}
	if attempts.Wait(); len(undecided) == orderCount {
		run.requireSuccess(fmt.Errorf("none of orderCount=%d orders was decided: expected sales to continue", orderCount))
	}
	return undecided, isOverloaded.Load()
}
