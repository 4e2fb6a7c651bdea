package engine

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/allocator"
)

// A node of another site needs an inter-site round trip to learn of a new leader and send it a call. So while the leader is
// unresponsive, it sends a standby copy to each follower, which executes the copy if it is elected.

const (
	// minStandbyDelay keeps a shard that responds, although late, from causing copies.
	minStandbyDelay = 75 * time.Millisecond
	// maxStandbyRequests bounds the copies that a node holds. A dropped copy only costs its caller that round trip.
	maxStandbyRequests = 4096
)

type standbyRequest struct {
	protocol.ForwardedRequest
	from      topology.NodeID
	expiresAt time.Duration
}

func (router *router) sendStandbyCopies(current *call) {
	config, route, now := &router.engine.config, current.route, router.engine.now.Monotonic
	isOverdue := now-current.sentAt >= timing.FirstProbeDelay && now-route.awaitingSince >= minStandbyDelay
	// If the whole site is slow or cut off, a late response says nothing about the leader.
	directory := router.engine.directory
	isSiteLate := directory.getExcessDelay(route) > 0 || directory.getSite(route).evidence.roundCount >= suspectedProbeCount
	if current.hasStandbyCopies || !isOverdue || isSiteLate || route.shard.GetSiteIndex() == config.Node.GetSiteIndex() ||
		current.request.ID == "" || current.parkedPool != "" {
		return
	}
	current.hasStandbyCopies = true
	for _, node := range config.Cluster.GetInitialReplicas(route.shard) {
		if node == route.node {
			continue
		}
		if packet := router.engine.getBudgetedPacket(node, &router.engine.budget.repeats, priorityHigh); packet != nil {
			packet.Requests = append(packet.Requests, current.makeForwardedRequest(true))
		}
	}
}

func (router *router) receiveRequest(from topology.NodeID, forwarded *protocol.ForwardedRequest) {
	engine := router.engine
	if engine.isMisrouted(forwarded.Shard, &forwarded.Request) {
		network{engine}.Respond(forwarded.Shard, allocator.Caller{Node: from, CallID: forwarded.CallID}, &protocol.Response{Code: protocol.CodeHomeUnreachable})
		return
	}
	if !forwarded.IsStandby || engine.findLeader(forwarded.Shard) != nil {
		if forwarded.IsStandby {
			engine.directory.sendNotice(from, forwarded.Shard)
		}
		engine.execute(forwarded.Shard, allocator.Caller{Node: from, CallID: forwarded.CallID}, &forwarded.Request)
		return
	}
	if router.expireStandbyRequests(); len(router.standbyRequests) < maxStandbyRequests {
		router.standbyRequests = append(router.standbyRequests, standbyRequest{*forwarded, from, engine.now.Monotonic + timing.CallResendInterval})
	}
}

func (router *router) expireStandbyRequests() {
	for len(router.standbyRequests) > 0 && router.standbyRequests[0].expiresAt <= router.engine.now.Monotonic {
		router.standbyRequests = router.standbyRequests[1:]
	}
}

// executeStandbyRequests requires that this node leads shard.
func (router *router) executeStandbyRequests(shard topology.ShardID) {
	router.expireStandbyRequests()
	router.standbyRequests = slices.DeleteFunc(router.standbyRequests, func(held standbyRequest) bool {
		if held.Shard == shard {
			router.receiveRequest(held.from, &held.ForwardedRequest)
		}
		return held.Shard == shard
	})
}
