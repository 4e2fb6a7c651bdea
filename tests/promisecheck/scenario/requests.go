package scenario

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

const (
	probePool      = "probe"
	probePoolLimit = 1_000_000_000
	// saleCycleDuration is enough for the load to open, close and delete a pool.
	saleCycleDuration = 5 * time.Second
)

func (run *run) createPool(pool string, limit int64) {
	run.requireSuccess(run.client.CreatePool(run.ctx, pool, limit, run.getRequestTimeout()))
}

func (run *run) makeGrant(homeSite, pool string, quantity int64) record.Request {
	return record.Request{Operation: record.Grant, GrantID: run.client.NewID(homeSite), Pool: pool, Quantity: quantity}
}

// buyUnits makes grantCount grants through a node, which must all succeed.
func (run *run) buyUnits(nodeName, pool string, grantCount int, quantity int64) {
	run.logAction("buy %d x %d of %s through %s", grantCount, quantity, pool, nodeName)
	for range grantCount {
		run.sendRequest(nodeName, run.makeGrant(run.getNode(nodeName).Site, pool, quantity))
	}
}

// sendRequest sends a request that must succeed, beginning at a node.
func (run *run) sendRequest(nodeName string, request record.Request) {
	route := traffic.Route{Endpoint: run.listEndpoints(nodeName)[0]}
	run.requireSuccess(run.client.RequireSuccess(run.ctx, route, request, run.getRequestTimeout()))
}

// attemptGrants sends single attempts with new ids through each node for the duration, and counts those granted.
func (run *run) attemptGrants(nodeNames []string, pool string, quantity int64, duration time.Duration) int64 {
	return run.attemptGrantsAt(run.listEndpoints(nodeNames...), pool, quantity, duration)
}

func (run *run) attemptGrantsAt(endpoints []traffic.Endpoint, pool string, quantity int64, duration time.Duration) int64 {
	run.logAction("attempt to buy %d of %s through %v", quantity, pool, endpoints)
	ctx, cancel := context.WithTimeout(run.ctx, duration)
	defer cancel()
	var attempts sync.WaitGroup
	var grantedCount atomic.Int64
	for traffic.Sleep(ctx, 50*time.Millisecond) == nil {
		for _, endpoint := range endpoints {
			attempts.Go(func() {
				if run.client.SendOnce(ctx, traffic.Route{Endpoint: endpoint}, run.makeGrant(endpoint.Site, pool, quantity)).IsSuccess() {
					grantedCount.Add(1)
				}
			})
		}
	}
	attempts.Wait()
	return grantedCount.Load()
}

// expectProgress records that the cluster must be available from now on. It returns when the load's open requests
// have been decided, and every running node has served new ids of every site.
func (run *run) expectProgress() { run.expectProgressFor(0) }

// expectProgressFor is expectProgress for at least minDuration.
func (run *run) expectProgressFor(minDuration time.Duration) {
	// Ids hash to shards, so it takes several for each pair of nodes to reach every shard.
	const probesPerPair = 2
	// A proxy ignores the endpoint, so only the load uses the later drivers.
	const probeDriverCount = 3
	start := record.GetTime()
	defer run.recorder.AddEvent(record.Available, start, run.lastAction)
	ctx, cancel := context.WithTimeout(run.ctx, run.getRequestTimeout())
	defer cancel()
	var group errgroup.Group
	for _, site := range run.sites {
		for index := 0; index < site.ShardCount && !run.isOnOldBinary; index++ { // The old binary's ids cannot name a shard.
			group.Go(func() error { return run.measureRecovery(ctx, start, site.Name, index) })
		}
	}
	if run.load != nil {
		group.Go(func() error { return run.load.WaitForOpenRequests(ctx) })
	}
	for _, endpoint := range run.listEndpoints(run.listNodes(running)...) {
		for index, home := range run.cluster.ListNodes() {
			for range probesPerPair {
				group.Go(func() error {
					route := traffic.Route{Endpoint: endpoint, DriverIndex: index % probeDriverCount, HasFixedEndpoint: true}
					_, err := run.client.SendUntilDecided(ctx, route, run.makeGrant(home.Site, probePool, 1))
					return err
				})
			}
		}
	}
	if !run.isOnOldBinary && !slices.Contains(slices.Collect(maps.Values(run.isSlow)), true) {
		run.waitUntilListening(run.listNodes(running)...)
		defer run.recorder.AddEvent(record.Healed, record.GetTime(), run.lastAction)
	}
	run.requireSuccess(group.Wait())
	run.sleepFor(minDuration - record.GetTime().Sub(start))
}
