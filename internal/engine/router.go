package engine

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/base/quota"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/allocator"
)

const (
	// One shard gets at most half of maxActiveCalls, and one pool at most half of maxParkedCalls.
	maxActiveCalls = 49152
	maxParkedCalls = 24576
	// MaxCalls bounds the requests in progress that entered the cluster at one node.
	MaxCalls = maxActiveCalls + maxParkedCalls
	// slotBits is the width of an index below MaxCalls + maxDetachedCalls.
	slotBits = 17
	slotMask = 1<<slotBits - 1

	scanInterval = 25 * time.Millisecond
	// maxStaleCount responses to one call suggest that the random start of the sequence lies below the watermark of an earlier process.
	maxStaleCount = 4
)

type callState uint8

const (
	callFree callState = iota
	// callUnsent waits for the next scan or change of leader.
	callUnsent
	callReady
	callLocal
	callForwarded
)

// call is small, since a busy node has thousands and they pass through its cache twice.
type call struct {
	// id is the slot's index in the low bits and a sequence number above, so late responses miss.
	id uint64
	// callOrigin is zero once the call is detached.
	callOrigin
	// request is that of the group, unless the call has steps or is detached.
	request *protocol.Request
	route   *route
	// The call holds an active slot of home, its first route, until it takes a slot of parkedPool.
	home              *route
	parkedPool        string
	startedAt, sentAt time.Duration
	repeatCount       int32
	state             callState
	// rejection is the origin's response to a raise, while the id is being unclaimed.
	rejection           protocol.Code
	isRejectionReplayed bool
	// isMeasured is set while admission control counts the call and its latency.
	isMeasured bool
	// isInBurst is set while router.burst counts the call.
	isInBurst        bool
	hasStandbyCopies bool
	// isStale is set from a protocol.CodeStaleCall until the next send. staleCount counts those responses.
	isStale    bool
	staleCount uint8
	// isDetached is set once the caller has had its response: see abandonCall.
	isDetached bool
}

// router takes each request to its shard's leader, and follows failovers. Repeating a request is
// always safe, so it never needs to know whether an earlier copy arrived.
type router struct {
	engine    *Engine
	calls     []call
	freeSlots []int
	sequence  uint64
	// readyCalls are sent by the next advance, outside any allocator's callback.
	readyCalls []uint64
	scanAt     time.Duration
	// partialGroups have responses that are reported when the iteration ends.
	partialGroups, spareGroups []*callGroup
	// nodeSteps are the requests in progress that no shard executes.
	nodeSteps map[callOrigin]bool
	// admission limits the active calls of this node. The caller of SubmitGroup enforces it.
	admission admission
	burst     burstLimit
	// activeCount is the sum of route.activeCount.
	activeCount int
	parkedSlots *quota.Table[string]
	// connectionSlots counts, by pool, each connection that has a parked call.
	connectionSlots *quota.Table[string]
	// standbyRequests are from other sites, oldest first.
	standbyRequests []standbyRequest
	detached        detachedCalls
}

func newRouter(engine *Engine) *router {
	// A random start keeps responses meant for an earlier process from matching.
	return &router{
		engine: engine, sequence: engine.config.Random.Uint64(), scanAt: deadline.Never,
		nodeSteps: map[callOrigin]bool{}, parkedSlots: quota.NewTable[string](maxParkedCalls), detached: newDetachedCalls(),
	}
}

// selectShard returns the shard that executes a request.
func selectShard(cluster *topology.Cluster, request *protocol.Request) (shard topology.ShardID, isValid bool) {
	properties := request.Operation.GetProperties()
	if properties.RequiresQuery && request.Query == nil {
		return 0, false
	}
	switch properties.Executor {
	case protocol.ExecutorHome:
		shard, err := cluster.GetHomeShard(request.ID)
		return shard, err == nil && request.ID != ""
	case protocol.ExecutorOrigin:
		return cluster.GetOrigin(request.Pool), true
	case protocol.ExecutorParentOrigin:
		return cluster.GetOrigin(protocol.GetParent(request.Query.Ancestors)), true
	case protocol.ExecutorQueriedShard:
		return request.Query.Shard, cluster.HasShard(request.Query.Shard)
	default:
		return 0, false
	}
}

// findHome returns the route of the request's first step, or nil.
func (router *router) findHome(request *protocol.Request) *route {
	engine := router.engine
	if isChildCreation(request) {
		request = makeRegistration(*request)
	}
	shard, isValid := selectShard(engine.config.Cluster, request)
	if !isValid {
		return nil
	}
	if failpoint.IsEnabled("id_has_two_home_shards") {
		if request.ID != "" && request.ID[0] != '@' {
			shard = engine.config.Cluster.GetBroker(request.ID, engine.config.Node.GetSiteIndex())
		}
	}
	return engine.directory.getRoute(shard)
}

func (router *router) startCall(origin callOrigin, home *route) {
	engine, request, now := router.engine, &origin.group.Requests[origin.index], router.engine.now.Monotonic
	switch {
	case home == nil:
		engine.executeWithoutShard(origin, request)
		return
	case request.IsRemote && len(engine.config.Cluster.Sites) == 1:
		router.deliverResponse(origin, &protocol.Response{Code: engine.getSingleSiteCode()})
		return
	case isChildCreation(request):
		request = makeRegistration(*request)
	case isRaise(request):
		request = new(*request) // Its steps change it.
	}
	// Calls without an id are few, and keep pool status and audits working under overload.
	isMeasured := request.ID != ""
	if !quota.HasRoom(maxActiveCalls, router.activeCount, home.activeCount) ||
		isMeasured && home.pendingCount >= request.Operation.GetClass().ScaleLimit(home.admission.getLimit(now)) {
		router.deliverResponse(origin, &protocol.Response{Code: protocol.CodeOverloaded})
		return
	}
	slot := len(router.calls)
	if lastIndex := len(router.freeSlots) - 1; lastIndex >= 0 {
		slot, router.freeSlots = router.freeSlots[lastIndex], router.freeSlots[:lastIndex]
	} else {
		router.calls = append(router.calls, call{})
	}
	router.calls[slot] = call{id: router.takeCallID(slot), callOrigin: origin, request: request, route: home, home: home, isMeasured: isMeasured, startedAt: now}
	if request.IsRemote {
		router.calls[slot].id |= remoteCallFlag
	}
	if request.Operation.PreventsExpiry() {
		request.ReceivedAtMillis = engine.now.WallMillis
	}
	router.activeCount++
	home.activeCount++
	if isMeasured {
		home.pendingCount++
	}
	router.scanAt = min(router.scanAt, now+scanInterval)
	router.sendCall(&router.calls[slot])
}

func (router *router) takeCallID(slot int) uint64 {
	router.sequence++
	return router.sequence<<slotBits&^remoteCallFlag | uint64(slot)
}

// renewCallID must directly precede a send, because a later call that overtakes this one can make it stale again.
func (router *router) renewCallID(current *call) {
	if current.staleCount++; current.staleCount%maxStaleCount == 0 {
		router.sequence = router.engine.config.Random.Uint64()
	}
	current.id, current.isStale = router.takeCallID(int(current.id&slotMask))|current.id&remoteCallFlag, false
}

func (router *router) findCall(id uint64) *call {
	if slot := int(id & slotMask); slot < len(router.calls) && router.calls[slot].id == id && router.calls[slot].state != callFree {
		return &router.calls[slot]
	}
	return nil
}

func (router *router) sendCall(current *call) {
	engine, route := router.engine, current.route
	if current.isStale {
		router.renewCallID(current)
	}
	current.sentAt, current.hasStandbyCopies = engine.now.Monotonic, false
	current.updateDetachedAge(engine.now.Monotonic)
	if leader := engine.findLeader(route.shard); leader != nil && leader.IsServing() {
		current.state = callLocal
		if current.isMeasured && !current.isInBurst {
			current.isInBurst = true
			router.burst.pendingCount++
		}
		engine.execute(route.shard, allocator.Caller{Node: engine.config.Node, CallID: current.id}, current.request)
		return
	}
	if route.node == engine.config.Node {
		engine.directory.verifyRoute(route) // No reply can come, so there is no reason to wait for one.
	}
	engine.directory.expectReply(route)
	switch isReachable := engine.directory.isReachable(route); {
	case !isReachable && !current.isDetached && engine.directory.isRefusalDue(route, current.startedAt):
		router.abandonCall(current, protocol.CodeHomeUnreachable)
	case !isReachable, route.node == engine.config.Node:
		current.state = callUnsent
	default:
		current.state = callForwarded
		packet := engine.packets.getPacket(route.node)
		packet.Requests = append(packet.Requests, current.makeForwardedRequest(false))
	}
}

func (current *call) makeForwardedRequest(isStandby bool) protocol.ForwardedRequest {
	forwarded := protocol.ForwardedRequest{CallID: current.id, Shard: current.route.shard, Request: *current.request, IsStandby: isStandby}
	forwarded.Request.NextRefusalNumber = current.route.closedRefusalCount + 1
	return forwarded
}

func (router *router) handleResponse(from topology.NodeID, forwarded *protocol.ForwardedResponse) {
	current := router.findCall(forwarded.CallID)
	switch {
	case current == nil:
	case forwarded.ParkedPool != "":
		router.engine.directory.recordReply(current.route)
		router.markParked(current.id, forwarded.ParkedPool)
	case !forwarded.Redirected:
		router.engine.directory.recordReply(current.route)
		latency := router.engine.now.Monotonic - current.startedAt
		if router.engine.directory.getSiteAt(from.GetSiteIndex()).delay.limitLinkRoundTrip(latency); latency < timing.CallResendInterval {
			current.route.promptCallStart = max(current.route.promptCallStart, current.startedAt)
		}
		router.reportForwarded(current)
		router.completeCall(current.id, &forwarded.Response)
	case current.state == callForwarded && current.route.node == from:
		router.completeCall(current.id, nil)
	}
}

// completeCall handles a shard's response. A nil response is a redirection.
func (router *router) completeCall(id uint64, response *protocol.Response) {
	current := router.findCall(id)
	switch {
	case current == nil:
	case response == nil:
		current.state = callUnsent
	case response.Code == protocol.CodeStaleCall:
		current.isStale, current.route.closedRefusalCount = true, response.ClosedRefusalCount
		router.markReady(current)
	case isRaise(current.request):
		router.advanceRaise(current, response)
	case isChildCreation(current.request):
		router.advanceChildCreation(current, response)
	default:
		router.engine.recordRouting(current, response)
		router.respond(current, response)
	}
}

func (router *router) respond(current *call, response *protocol.Response) {
	// These two codes skip the shard's queue.
	if current.isMeasured && response.Code != protocol.CodeHomeUnreachable && response.Code != protocol.CodeOverloaded {
		router.observeLatency(current)
	}
	router.respondUnmeasured(current, response)
}

func (router *router) respondUnmeasured(current *call, response *protocol.Response) {
	if current.isDetached {
		router.detached.releaseSlot(current)
	} else {
		router.releaseSlot(current)
		router.deliverResponse(current.callOrigin, response)
	}
	router.freeSlots = append(router.freeSlots, int(current.id&slotMask))
	*current = call{}
}

func (router *router) observeLatency(current *call) {
	home, now := current.home, router.engine.now.Monotonic
	home.admission.observeResponse(now, now-current.startedAt, shardTargetLatency, home.pendingCount)
	if home.shard.GetSiteIndex() == router.engine.config.Node.GetSiteIndex() {
		router.admission.observeResponse(now, now-current.startedAt, NodeTargetLatency, router.activeCount)
	}
}

func (router *router) markReady(current *call) {
	current.state = callReady
	router.readyCalls = append(router.readyCalls, current.id)
}

// resendCalls redirects the calls that were waiting on a shard's previous leader.
func (router *router) resendCalls(shard topology.ShardID) {
	for index := range router.calls {
		if current := &router.calls[index]; (current.state == callUnsent || current.state == callForwarded) && current.route.shard == shard {
			current.repeatCount = 0
			router.markReady(current)
		}
	}
}

func (router *router) advance() {
	if router.engine.now.Monotonic >= router.scanAt {
		router.scanCalls()
	}
	readyCalls := router.readyCalls
	router.readyCalls = nil
	for _, id := range readyCalls {
		if current := router.findCall(id); current != nil && current.state == callReady {
			router.sendCall(current)
		}
	}
}

// reserveRepeat reports whether a forwarded call is to be sent again now. If a later call has had a prompt response,
// this one is lost and not late, so neither the backoff nor the budget applies.
func (router *router) reserveRepeat(current *call) bool {
	engine, elapsed := router.engine, router.engine.now.Monotonic-current.sentAt
	if current.parkedPool == "" && current.route.promptCallStart > current.sentAt {
		return elapsed >= timing.CallResendInterval
	}
	priority := priorityHigh
	if current.parkedPool != "" {
		priority = priorityLow
	}
	timeout := timing.CallResendInterval<<current.repeatCount + 2*engine.directory.getExcessDelay(current.route)
	return elapsed >= timeout && engine.getBudgetedPacket(current.route.node, &engine.budget.repeats, priority) != nil
}

func (router *router) scanCalls() {
	directory, now := router.engine.directory, router.engine.now.Monotonic
	for index := range router.calls {
		switch current := &router.calls[index]; {
		case current.state == callFree:
		case current.hasTimedOut(now):
			router.abandonCall(current, protocol.CodeTimeout)
		case current.state == callUnsent:
			router.markReady(current)
		case current.state == callForwarded:
			directory.expectReply(current.route)
			router.sendStandbyCopies(current)
			if !directory.isReachable(current.route) || router.reserveRepeat(current) {
				current.repeatCount++
				router.markReady(current)
			}
		}
	}
	router.scanAt = now + scanInterval
	if len(router.freeSlots) == len(router.calls) {
		// Starting again from slot 0 keeps later scans as short as the load is light.
		router.calls, router.freeSlots, router.scanAt = router.calls[:0], router.freeSlots[:0], deadline.Never
	}
}
