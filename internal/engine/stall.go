package engine

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Freed ids" in spec/adjustments.md. A caller may have completed, through another node, a call that waited in a stalled node's socket.

const (
	// minStreamStall is below the silence after which the client and the proxy repeat a stream's calls elsewhere.
	minStreamStall = 200 * time.Millisecond
	// minRequestStall is the shortest timeout that is assumed of any other caller.
	minRequestStall = time.Second
	// backlogReadTime is what a node may need after a stall to read the calls that have waited.
	backlogReadTime = time.Second
)

// stallBacklog has the times before which a call that starts may be one that its caller has abandoned.
type stallBacklog struct{ streamsUntil, requestsUntil time.Duration }

// setTime notices a stall by a timer that is overdue.
func (engine *Engine) setTime(now Time) {
	if previous := engine.now.Monotonic; previous != 0 && now.Monotonic-previous >= minStreamStall {
		stallDuration, backlog := now.Monotonic-max(previous, engine.GetNextDeadline()), &engine.router.backlog
		if stallDuration >= minStreamStall {
			backlog.streamsUntil = now.Monotonic + backlogReadTime
			for _, route := range engine.directory.routes {
				route.tickBeforeStall = route.deletionTick
			}
		}
		if stallDuration >= minRequestStall {
			backlog.requestsUntil = now.Monotonic + backlogReadTime
		}
	}
	engine.now = now
}

func (backlog *stallBacklog) mayContainCall(current *call) bool {
	return current.startedAt < backlog.requestsUntil || current.options.observer != nil && current.startedAt < backlog.streamsUntil
}

func (backlog *stallBacklog) selectDeletionTick(current *call) uint64 {
	if backlog.mayContainCall(current) {
		return current.route.tickBeforeStall
	}
	return current.route.deletionTick
}

// handleStaleResponse repeats a call, unless it may have been abandoned before a deletion.
func (router *router) handleStaleResponse(current *call, response *protocol.Response) {
	current.route.closedRefusalCount, current.route.deletionTick = response.ClosedRefusalCount, response.DeletionTick
	if response.DeletionTick != current.deletionTick && ledger.IsWriteToGrant(&current.request) && !current.isDetached && router.backlog.mayContainCall(current) {
		router.respond(current, &protocol.Response{Code: protocol.CodeTimeout})
		return
	}
	current.isStale, current.deletionTick = true, response.DeletionTick
	router.markReady(current)
}
