package sim

import (
	"fmt"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// scheduleRush adds a rush to a quarter of the runs.
func (workload *workload) scheduleRush() {
	if drawBool(workload.random, 0.25) {
		workload.simulator.Schedule(workload.drawDelay()/2, workload.startRush)
	}
}

// drawDelay returns a delay that ends before the workload does.
func (workload *workload) drawDelay() time.Duration {
	return drawUniform(workload.random, 0, workload.endAt-workload.simulator.now)
}

// scheduleArrivals runs action at Poisson times until endAt.
func (workload *workload) scheduleArrivals(meanInterval, endAt time.Duration, action func()) {
	for at := workload.simulator.now; at < endAt; at += drawExponential(workload.random, meanInterval) {
		workload.simulator.Schedule(at-workload.simulator.now, func() {
			if at < workload.endAt { // A run may have ended its workload early.
				action()
			}
		})
	}
}

// startRush buys out the hot pool and keeps one site asking for it, while grants anywhere are
// released. Only such a rate of refusals makes releases look for grant requests at other shards.
func (workload *workload) startRush() {
	simulator, random, pool := workload.simulator, workload.random, workload.pools[0]
	workload.sendClaim(protocol.OperationGrant, pool, max(1, simulator.GetTotals(pool).GetUnallocated()))
	siteIndex, endAt := workload.drawSite(), min(workload.endAt, simulator.now+drawUniform(random, 2*time.Second, 5*time.Second))
	workload.scheduleArrivals(drawLogUniform(random, 2*time.Millisecond, 10*time.Millisecond), endAt, func() {
		request := protocol.Request{Operation: protocol.OperationGrant, ID: simulator.MakeID(siteIndex), Pool: pool, Quantity: drawUniform[int64](random, 1, 3)}
		workload.addItems(&request)
		workload.sendRequest(siteIndex, request, workload.recordOutcome)
		if drawBool(random, 0.1) {
			runChoice(random, []choice{{2, workload.sendPartialRelease}, {2, workload.sendWholeRelease}, {1, workload.sendCancel}})
		}
	})
}

// startResale is a rush for the whole run, with holds, limit changes and demand that moves between sites. Its
// pool may be deleted meanwhile.
func (workload *workload) startResale() {
	simulator, random := workload.simulator, workload.random
	pool, siteIndex := workload.pools[len(workload.pools)-1], workload.drawSite()
	maxQuantity, holdProbability := drawUniform[int64](random, 1, 3), drawElement(random, []float64{0, 0.5, 1})
	operations := []choice{
		{20, workload.sendPartialRelease}, {30, workload.sendWholeRelease}, {20, workload.sendCancel}, {10, workload.sendConfirm},
		{3, func() { siteIndex = simulator.drawSite() }},
		{2, func() { workload.sendClaim(protocol.OperationAdjust, pool, drawUniform[int64](random, 1, 4)) }},
		{15, func() { workload.sendClaim(protocol.OperationAdjust, pool, -drawUniform[int64](random, 1, 2)) }},
	}
	workload.scheduleArrivals(drawLogUniform(random, 3*time.Millisecond, 12*time.Millisecond), workload.endAt, func() {
		request := protocol.Request{Operation: protocol.OperationGrant, ID: simulator.MakeID(siteIndex), Pool: pool, Quantity: drawUniform(random, 1, maxQuantity)}
		if drawBool(random, holdProbability) {
			request.TTLMillis = drawLogUniform[int64](random, 100, maxTTLMillis)
		}
		workload.addItems(&request)
		workload.sendRequest(siteIndex, request, workload.recordOutcome)
		if drawBool(random, 0.15) {
			runChoice(random, operations)
		}
	})
	if drawBool(random, 0.4) {
		simulator.Schedule(workload.drawDelay(), func() { workload.deletePool(pool) })
	}
}

// startBulkLoad creates many pools, and sends bursts of holds that expire together. With the low thresholds of
// drawConfig, the rows take hundreds of snapshot chunks.
func (workload *workload) startBulkLoad() {
	const maxPoolCount, maxBurstSize, burstCount = 100, 2000, 3
	simulator, random := workload.simulator, workload.random
	var pools []string
	for index := range drawLogUniform(random, 10, maxPoolCount) {
		pools = append(pools, simulator.padName(fmt.Sprintf("bulk-%d", index)))
		creation := protocol.Request{Operation: protocol.OperationCreatePool, Pool: pools[index], Quantity: maxBurstSize}
		simulator.SubmitUntilFinal(workload.drawSite(), creation, nil)
	}
	for range burstCount {
		// A burst may be shed as overload, so it ends before guarantee 5 applies.
		simulator.Schedule(drawUniform(random, 0, workload.plan.faultDuration/2), func() {
			ttlMillis := drawUniform[int64](random, 500, maxTTLMillis)
			for range drawLogUniform(random, 100, maxBurstSize) {
				siteIndex, pool := workload.drawSite(), pools[drawLogUniform(random, 1, len(pools))-1]
				hold := protocol.Request{Operation: protocol.OperationGrant, ID: simulator.MakeID(siteIndex), Pool: pool, Quantity: 1, TTLMillis: ttlMillis}
				simulator.Submit(simulator.drawSiteNode(siteIndex), hold, workload.recordOutcome)
			}
		})
	}
}
