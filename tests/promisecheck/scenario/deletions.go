package scenario

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

// deletePoolsDuringFaults races deletions with orders: without a fault, while a node is killed or paused, and across a cut.
func deletePoolsDuringFaults(run *run) {
	const poolCount = 12
	run.startLoad()
	for round, injectFault := range []func(){
		func() {},
		func() { run.killNodes("fra-0") },
		func() { run.pauseNodes("iad-1") },
		func() { run.injectFault("cut", "fra", "iad"); run.injectFault("cut", "fra", "sfo") },
	} {
		var pools []string
		for index := range poolCount {
			pools = append(pools, fmt.Sprintf("deleted-%d-%d", round, index))
			run.createPool(pools[index], 12)
		}
		ctx, cancel := context.WithTimeout(run.ctx, 3*run.getRequestTimeout())
		defer cancel()
		var lifetimes errgroup.Group
		for index, pool := range pools {
			lifetimes.Go(func() error { return run.sellAndDeletePool(ctx, pool, round*poolCount+index) })
		}
		injectFault()
		run.sleepFor(time.Second)
		run.injectFault("heal")
		run.expectRecovery()
		run.requireSuccess(lifetimes.Wait())
	}
}

// sellAndDeletePool deletes a pool without force beside orders, of which all or some are cancelled, and then with force.
// It then orders through every node. index varies the routes and the timing.
func (run *run) sellAndDeletePool(ctx context.Context, pool string, index int) error {
	const orderCount, orderInterval = 9, 20 * time.Millisecond
	sendRequests := func(routeIndex int, delay time.Duration, requests ...record.Request) error {
		err := traffic.Sleep(ctx, delay)
		for index := 0; err == nil && index < len(requests); index++ {
			_, err = run.client.SendUntilDecided(ctx, run.client.GetRoute(routeIndex), requests[index])
		}
		return err
	}
	deletion := record.Request{Operation: record.DeletePool, Pool: pool}
	if index%3 > 0 {
		deletion.ID = "key"
	}
	var race, later errgroup.Group
	for order := range orderCount {
		requests := []record.Request{run.makeGrant(run.sites[order%len(run.sites)].Name, pool, 1)}
		if index%2 == 0 || order < orderCount-2 {
			requests = append(requests, record.Request{Operation: record.Cancel, GrantID: requests[0].GrantID})
		}
		race.Go(func() error { return sendRequests(index+7*order, time.Duration(order)*orderInterval, requests...) })
	}
	race.Go(func() error { return sendRequests(5*index, time.Duration(index%12)*2*orderInterval, deletion) })
	if err := race.Wait(); err != nil {
		return err
	}
	deletion.IsForced = true
	if err := sendRequests(index, 0, deletion); err != nil {
		return err
	}
	for order := range orderCount {
		later.Go(func() error {
			return sendRequests(order, 0, run.makeGrant(run.client.GetRoute(order).Endpoint.Site, pool, 1))
		})
	}
	return later.Wait()
}
