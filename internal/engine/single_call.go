package engine

import (
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// singleCall is a group of one request whose response goes to Config.Respond.
type singleCall struct {
	engine   *Engine
	token    uint64
	request  [1]protocol.Request
	response [1]protocol.Response
}

// Submit is SubmitGroup for a copy of one request. Config.Respond is called with the token exactly once.
func (engine *Engine) Submit(now Time, token uint64, request *protocol.Request) {
	single := &singleCall{engine: engine, token: token, request: [1]protocol.Request{*request}}
	engine.SubmitGroup(now, &protocol.Submission{Requests: single.request[:], Responses: single.response[:], Observer: single})
}

func (*singleCall) ObserveParked(int) {}

func (*singleCall) ObserveForwarded(int, topology.NodeID) {}

func (single *singleCall) ObserveResponses([]int) {
	single.engine.config.Respond(single.token, &single.response[0])
}
