package engine

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/cpucache"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// prefetchCount is the number of ids whose cache misses overlap. journal/call-groups.md has the gain.
const prefetchCount = 16

// callGroup is a Submission in progress. Its calls read their requests from it and write their responses into it. The
// observer gets them together: the last ones at once, and any others when the iteration ends, so no call waits for another.
type callGroup struct {
	*protocol.Submission
	pendingCount int
	// completed lists the responses that the observer has not got yet.
	completed []int
	// isListed is set while router.partialGroups has the group.
	isListed   bool
	connection connectionSlot
}

// callOrigin is one request of a group.
type callOrigin struct {
	group *callGroup
	index int
}

// SubmitGroup starts the requests of submission, which has at least one. It may change fields that are no part of a request's identity.
func (engine *Engine) SubmitGroup(now Time, submission *protocol.Submission) {
	engine.now = now
	router, requests := engine.router, submission.Requests
	group := router.openGroup(submission)
	var homes [prefetchCount]*route
	for start := 0; start < len(requests); start += prefetchCount {
		chunk := requests[start:min(start+prefetchCount, len(requests))]
		for index := start + prefetchCount; index < min(start+2*prefetchCount, len(requests)); index++ {
			cpucache.LoadString(requests[index].ID) // Another core has parsed the requests.
			cpucache.LoadString(requests[index].Pool)
			if index+prefetchCount < len(requests) {
				cpucache.LoadObject(&requests[index+prefetchCount])
			}
		}
		for index := range chunk {
			if homes[index] = router.findHome(&chunk[index]); homes[index] != nil && len(chunk) > 1 {
				engine.prefetchRecords(homes[index].shard, &chunk[index])
			}
		}
		for index := range chunk {
			router.startCall(callOrigin{group, start + index}, homes[index])
		}
	}
}

// receiveRequests executes the calls that another node has forwarded in one packet.
func (router *router) receiveRequests(from topology.NodeID, requests []protocol.ForwardedRequest) {
	for start := 0; start < len(requests); start += prefetchCount {
		chunk := requests[start:min(start+prefetchCount, len(requests))]
		for index := 0; index < len(chunk) && len(chunk) > 1; index++ {
			router.engine.prefetchRecords(chunk[index].Shard, &chunk[index].Request)
		}
		for index := range chunk {
			router.receiveRequest(from, &chunk[index])
		}
	}
}

func (engine *Engine) prefetchRecords(shard topology.ShardID, request *protocol.Request) {
	if leader := engine.findLeader(shard); leader != nil && request.ID != "" {
		leader.leadership.PrefetchRecord(request.ID)
		leader.PrefetchPool(request.Pool)
	}
}

func (router *router) openGroup(submission *protocol.Submission) (group *callGroup) {
	if lastIndex := len(router.spareGroups) - 1; lastIndex >= 0 {
		group, router.spareGroups = router.spareGroups[lastIndex], router.spareGroups[:lastIndex]
	} else {
		group = &callGroup{}
	}
	group.Submission, group.pendingCount = submission, len(submission.Requests)
	return group
}

// deliverResponse ends the use of the origin's request.
func (router *router) deliverResponse(origin callOrigin, response *protocol.Response) {
	group := origin.group
	group.Responses[origin.index] = *response
	group.completed = append(group.completed, origin.index)
	if group.pendingCount--; group.pendingCount == 0 {
		router.reportResponses(group)
	} else if !group.isListed {
		group.isListed, router.partialGroups = true, append(router.partialGroups, group)
	}
}

func (router *router) reportResponses(group *callGroup) {
	if len(group.completed) > 0 {
		group.Observer.ObserveResponses(group.completed)
		group.completed = group.completed[:0]
	}
	if group.pendingCount == 0 && !group.isListed {
		group.Submission, router.spareGroups = nil, append(router.spareGroups, group)
	}
}

func (router *router) reportPartialGroups() {
	for _, group := range router.partialGroups {
		group.isListed = false
		router.reportResponses(group)
	}
	router.partialGroups = router.partialGroups[:0]
}

// AbandonCalls responds to the calls of an engine that has stopped. They may have committed.
func (engine *Engine) AbandonCalls() {
	router, response := engine.router, protocol.Response{Code: protocol.CodeTimeout}
	for index := range router.calls {
		if current := &router.calls[index]; current.state != callFree {
			router.respondUnmeasured(current, &response)
		}
	}
	for origin := range router.nodeSteps {
		router.deliverResponse(origin, &response)
	}
	clear(router.nodeSteps)
	router.reportPartialGroups()
}

func (current *call) hasTimedOut(now time.Duration) bool {
	elapsed := now - current.startedAt
	if current.isDetached {
		return elapsed >= timing.DetachedCallTimeout
	}
	timeouts := current.group.Timeouts
	return elapsed >= timing.NodeCallTimeout || timeouts != nil && timeouts[current.index] > 0 && elapsed >= timeouts[current.index]
}

func (router *router) reportForwarded(current *call) {
	leader, ownNode := current.route.node, router.engine.config.Node
	if !current.isDetached && leader != ownNode && leader.GetSiteIndex() == ownNode.GetSiteIndex() {
		current.group.Observer.ObserveForwarded(current.index, leader)
	}
}
