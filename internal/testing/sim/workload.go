package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxTTLMillis lets every hold expire within outageSettlingTime.
const maxTTLMillis = 3000

// workload is an open-loop client population. It reads the true counters to aim at the limit, where
// leases, matching and lease invalidations are at work.
type workload struct {
	simulator *Simulator
	random    *rand.Rand
	plan      *runPlan
	endAt     time.Duration

	operations        []choice
	hotSite           int
	hotProbability    float64
	bareIDProbability float64
	// shardIDProbability applies to the other ids. Those that name a shard prefer a few from hotShardIndex on.
	shardIDProbability float64
	hotShardIndex      int
	holdProbability    float64
	maxQuantity        int64

	// pools[0] is the hot pool. It is never deleted, so Porcupine can always check it.
	pools        []string
	createdPools int
	// claims holds every grant and adjustment that was sent, and grants those that may hold units.
	claims, grants []protocol.Request
	// refusingShards holds, by pool, the home shard of each refusal.
	refusingShards map[string][]topology.ShardID
}

func startWorkload(simulator *Simulator, plan *runPlan, endAt time.Duration) {
	random := simulator.random
	workload := &workload{
		simulator: simulator, random: random, plan: plan, endAt: endAt, hotSite: simulator.drawSite(),
		hotProbability:     drawElement(random, []float64{0, 0.5, 0.9, 1}),
		bareIDProbability:  drawElement(random, []float64{0, 0.1, 0.5}),
		shardIDProbability: drawElement(random, []float64{0, 0.5, 1}),
		holdProbability:    drawElement(random, []float64{0, 0.2, 0.8}),
		maxQuantity:        drawElement(random, []int64{1, 4, 4, 12}),
		refusingShards:     map[string][]topology.ShardID{},
	}
	if drawBool(random, 0.5) {
		simulator.committed.onUnitsReturned = workload.probeBound
	}
	workload.operations = append(drawSwarm(random, []choice{
		{12, workload.sendWholeRelease}, {6, workload.sendPartialRelease}, {4, workload.sendCancel}, {5, workload.sendConfirm},
		{3, workload.sendRead}, {3, workload.sendDuplicate}, {1, workload.sendConflict}, {1, workload.sendOvertakingCancel},
		{2, workload.sendBoundaryGrant}, {1, workload.sendRaise}, {1, workload.sendLimitDecrease}, {1, workload.runRareOperation},
		{5, workload.sendExtension}, {3, workload.sendConditionalCancel},
	}), choice{40, workload.sendOrdinaryGrant}, choice{4, workload.sendWholeRelease})
	if plan.hasOrders {
		workload.operations = append(workload.operations, choice{20, workload.sendAmendment})
	}
	for range drawLogUniform(random, 1, 4) + plan.extraPoolCount {
		workload.createPool()
	}
	plan.startExtraLoad(workload)
	workload.startSaleCalls()
	workload.scheduleArrival()
}

// scheduleArrival draws Poisson arrivals, with bursts and with gaps that let leases expire.
func (workload *workload) scheduleArrival() {
	simulator, random := workload.simulator, workload.random
	delay, operationCount := drawExponential(random, workload.plan.arrivalInterval), 1
	if drawBool(random, workload.plan.arrivalInterval.Seconds()/8) {
		delay += drawUniform(random, 0, 2*time.Second)
	}
	if drawBool(random, 0.02) {
		operationCount = drawLogUniform(random, 2, 16)
	}
	if simulator.now+delay >= workload.endAt {
		return
	}
	simulator.Schedule(delay, func() {
		for range operationCount {
			runChoice(random, workload.operations)
		}
		workload.scheduleArrival()
	})
}

func (workload *workload) drawSite() int {
	if drawBool(workload.random, workload.hotProbability) {
		return workload.hotSite
	}
	return workload.simulator.drawSite()
}

func (workload *workload) drawHotShard(siteIndex int) topology.ShardID {
	index := workload.hotShardIndex + drawLogUniform(workload.random, 1, 4)
	return topology.MakeShardID(siteIndex, index%workload.simulator.getServingCluster().Sites[siteIndex].ShardCount)
}

func (workload *workload) drawPool() string {
	if drawBool(workload.random, 0.5) {
		return workload.pools[0]
	}
	return drawElement(workload.random, workload.pools)
}

// sendRequest retries a few times, as a client with a deadline would. Some retries go to another site.
func (workload *workload) sendRequest(siteIndex int, request protocol.Request, onFinal func(*Call)) {
	simulator := workload.simulator
	request.IsRemote = workload.drawDurability(request.Operation)
	simulator.Submit(simulator.drawSiteNode(siteIndex), request, func(call *Call) {
		delay := drawLogUniform(workload.random, minRetryDelay, time.Second)
		switch {
		case call.IsFinal() && onFinal != nil:
			onFinal(call)
		case !call.IsFinal() && drawBool(workload.random, 0.7) && simulator.now+delay < workload.endAt:
			retrySite := drawElement(workload.random, []int{siteIndex, simulator.drawSite()})
			simulator.Schedule(delay, func() { workload.sendRequest(retrySite, request, onFinal) })
		}
	})
}

func (workload *workload) sendClaim(operation protocol.Operation, pool string, quantity int64) protocol.Request {
	random, siteIndex := workload.random, workload.drawSite()
	request := protocol.Request{Operation: operation, Pool: pool, Quantity: quantity, ID: workload.simulator.MakeID(siteIndex)}
	if drawBool(random, workload.bareIDProbability) {
		request.ID = workload.simulator.MakeBareID()
	} else if drawBool(random, workload.shardIDProbability) {
		request.ID = workload.simulator.MakeShardID(workload.drawHotShard(siteIndex))
	}
	if operation == protocol.OperationGrant && drawBool(random, workload.holdProbability) {
		request.TTLMillis = drawLogUniform[int64](random, 10, maxTTLMillis)
	}
	workload.addItems(&request)
	workload.addChoices(&request)
	workload.addLabels(&request)
	workload.claims = append(workload.claims, request)
	workload.sendRequest(siteIndex, request, workload.recordOutcome)
	return request
}

// probeBound asks a shard that has recently refused for all the unallocated units, at the instant
// that some have returned. A bound that has outlived the release then causes a false refusal.
func (workload *workload) probeBound(pool string) {
	simulator, shards := workload.simulator, workload.refusingShards[pool]
	if len(shards) == 0 || simulator.now >= workload.endAt {
		return
	}
	home := shards[len(shards)-drawLogUniform(workload.random, 1, min(len(shards), 16))]
	request := protocol.Request{
		Operation: protocol.OperationGrant, ID: simulator.MakeHomedID(home), Pool: pool, Quantity: simulator.GetTotals(pool).GetUnallocated(),
	}
	simulator.Submit(simulator.GetLeader(home), request, workload.recordOutcome)
}

func (workload *workload) recordOutcome(call *Call) {
	switch request := call.Request; {
	case call.Response.Code == protocol.CodeSoldOut:
		workload.refusingShards[request.Pool] = append(workload.refusingShards[request.Pool], workload.simulator.getHome(request.ID))
	case call.Response.Code == protocol.CodeOK && request.Operation == protocol.OperationGrant:
		workload.grants = append(workload.grants, request)
	}
}

// sendOrdinaryGrant asks for a few units, or for a few percent of a pool that is far from sold out.
func (workload *workload) sendOrdinaryGrant() {
	pool, maxQuantity := workload.drawPool(), workload.maxQuantity
	if drawBool(workload.random, 0.2) {
		maxQuantity = max(maxQuantity, workload.simulator.GetTotals(pool).GetUnallocated()/4)
	}
	workload.sendClaim(protocol.OperationGrant, pool, drawUniform(workload.random, 1, maxQuantity))
}

// sendBoundaryGrant asks for the whole pool, or for about all that is left of it.
func (workload *workload) sendBoundaryGrant() {
	pool := workload.drawPool()
	totals := workload.simulator.GetTotals(pool)
	left := totals.GetUnallocated()
	quantity := drawElement(workload.random, []int64{totals.Limit, left + 1, left, left, left - 1, left - 10, left / 2})
	workload.sendClaim(protocol.OperationGrant, pool, min(max(quantity, 1), protocol.MaxUnits))
}

func (workload *workload) sendRaise() {
	workload.sendClaim(protocol.OperationAdjust, workload.drawPool(), drawLogUniform[int64](workload.random, 1, 50))
}

// sendBoundaryRaise raises a limit to about the maximum.
func (workload *workload) sendBoundaryRaise() {
	pool := workload.drawPool()
	delta := protocol.MaxUnits - workload.simulator.GetTotals(pool).Limit + drawUniform[int64](workload.random, 0, 3)
	workload.sendClaim(protocol.OperationAdjust, pool, min(max(delta, 1), protocol.MaxUnits))
}

func (workload *workload) sendLimitDecrease() {
	workload.sendClaim(protocol.OperationAdjust, workload.drawPool(), -drawLogUniform[int64](workload.random, 1, 30))
}

// drawClaim returns a recent grant request. Most have been granted; others are refused or undecided.
// isLastUse takes a granted one out of the candidates.
func (workload *workload) drawClaim(isLastUse bool) protocol.Request {
	if len(workload.claims) == 0 {
		workload.sendOrdinaryGrant()
	}
	if len(workload.grants) == 0 || drawBool(workload.random, 0.15) {
		return workload.claims[len(workload.claims)-drawLogUniform(workload.random, 1, len(workload.claims))]
	}
	index := len(workload.grants) - drawLogUniform(workload.random, 1, len(workload.grants))
	claim := workload.grants[index]
	if isLastUse {
		workload.grants = slices.Delete(workload.grants, index, index+1)
	}
	return claim
}

func (workload *workload) sendOnGrant(operation protocol.Operation, isLastUse bool) {
	workload.sendRequest(workload.simulator.drawSite(), protocol.Request{Operation: operation, ID: workload.drawClaim(isLastUse).ID}, nil)
}

func (workload *workload) sendWholeRelease() { workload.sendOnGrant(protocol.OperationRelease, true) }
func (workload *workload) sendCancel()       { workload.sendOnGrant(protocol.OperationCancel, true) }
func (workload *workload) sendConfirm()      { workload.sendOnGrant(protocol.OperationConfirm, false) }
func (workload *workload) sendRead()         { workload.sendOnGrant(protocol.OperationGetGrant, false) }

// sendPartialRelease draws from few release ids, so that replays and conflicts occur.
func (workload *workload) sendPartialRelease() {
	claim := workload.drawClaim(false)
	item := drawElement(workload.random, workload.simulator.listKnownItems(claim))
	if claim.Cart == nil && item.Pool == claim.Pool {
		item.Pool = ""
	}
	workload.sendRequest(workload.simulator.drawSite(), protocol.Request{
		Operation: protocol.OperationRelease, ID: claim.ID, ReleaseID: drawElement(workload.random, []string{"a", "b", "c"}),
		Pool: item.Pool, Quantity: drawUniform(workload.random, 0, min(max(item.Quantity, 1), 5)),
	}, nil)
}

func (workload *workload) sendDuplicate() {
	workload.sendRequest(workload.simulator.drawSite(), workload.drawClaim(false), nil)
}

func (workload *workload) sendConflict() {
	request := workload.drawClaim(false)
	if request.Cart != nil || workload.plan.omitsConflicts {
		return // The history checker needs one list of items for each id.
	}
	request.Operation, request.Quantity = protocol.OperationGrant, drawUniform[int64](workload.random, 1, 5)
	if drawBool(workload.random, 0.2) {
		request.Pool = workload.drawPool()
	}
	workload.sendRequest(workload.simulator.drawSite(), request, nil)
}

func (workload *workload) sendOvertakingCancel() {
	claim := workload.sendClaim(protocol.OperationGrant, workload.drawPool(), 1)
	workload.sendRequest(workload.drawSite(), protocol.Request{Operation: protocol.OperationCancel, ID: claim.ID}, nil)
}

func (workload *workload) runRareOperation() {
	runChoice(workload.random, []choice{
		{1, workload.createPool},
		{1, func() { workload.deletePool(drawElement(workload.random, workload.pools)) }},
		{1, func() { workload.sendCreate(workload.drawPool()) }},
		{2, func() { workload.sendClaim(protocol.OperationGrant, "absent", 1) }},
		{1, func() { workload.sendClaim(protocol.OperationAdjust, "absent", 1) }},
		{1, workload.sendBoundaryRaise},
		{5, func() { workload.hotShardIndex++ }},
		{5, func() { workload.hotSite = workload.simulator.drawSite() }},
	})
}

// createPool puts a pool on sale at once, so that grants race with its creation.
func (workload *workload) createPool() {
	const maxPoolCount = 8
	if workload.createdPools++; workload.createdPools <= maxPoolCount {
		pool := workload.simulator.padName(fmt.Sprintf("pool-%d-%d", workload.createdPools, workload.random.IntN(1000)))
		workload.pools = append(workload.pools, pool)
		workload.sendCreate(pool)
	}
}

func (workload *workload) sendCreate(pool string) {
	random := workload.random
	maxLimit := drawElement(random, workload.plan.maxLimits)
	request := protocol.Request{Operation: protocol.OperationCreatePool, Pool: pool, Quantity: drawUniform(random, maxLimit/3, maxLimit)}
	if drawBool(random, 0.2) {
		request.Query = &protocol.Query{SiteWeights: make([]int64, len(workload.simulator.cluster.Sites))}
		request.Query.SiteWeights[workload.simulator.drawSite()] = 1
		request.Query.SiteWeights[workload.simulator.drawSite()] += 3
	}
	workload.drawOpening(&request)
	workload.drawParent(&request)
	workload.submitCreation(request)
}

func (workload *workload) deletePool(pool string) {
	simulator := workload.simulator
	account := simulator.committed.getShard(simulator.cluster.GetOrigin(pool)).ledger.GetPool(pool)
	if pool == workload.pools[0] || account == nil {
		return
	}
	request := protocol.Request{Operation: protocol.OperationDeletePool, Pool: pool, Query: &protocol.Query{Force: drawBool(workload.random, 0.4)}}
	request.Query.DeletionKey = fmt.Sprint(len(simulator.recorder.calls))
	workload.sendRequest(workload.drawSite(), request, nil)
}
