package engine

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
)

// callOptions are zero except for a request from a client. Only one from a stream has no connection.
type callOptions struct {
	timeout    time.Duration
	observer   protocol.Observer
	index      int
	connection *Connection
}

// SubmitObserved is Submit for the request at index in submission, with its timeout. It reports the request's
// progress to the observer, and leaves ObserveResponse to Config.Respond.
func (engine *Engine) SubmitObserved(now Time, token uint64, submission *protocol.Submission, index int) {
	engine.now = now
	engine.router.startCallWithOptions(token, &submission.Requests[index], callOptions{timeout: submission.Timeouts[index], observer: submission.Observer, index: index})
}

func (current *call) hasTimedOut(now time.Duration) bool {
	elapsed := now - current.startedAt
	if current.isDetached {
		return elapsed >= timing.DetachedCallTimeout
	}
	return elapsed >= timing.NodeCallTimeout || current.options.timeout > 0 && elapsed >= current.options.timeout
}

func (current *call) reportParked() {
	if options := current.options; options.observer != nil {
		options.observer.ObserveParked(options.index)
	}
}

func (router *router) reportForwarded(current *call) {
	options, ownNode := current.options, router.engine.config.Node
	if leader := current.route.node; options.observer != nil && leader != ownNode && leader.GetSiteIndex() == ownNode.GetSiteIndex() {
		options.observer.ObserveForwarded(options.index, leader)
	}
}
