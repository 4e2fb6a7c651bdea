package engine

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// isRaise reports whether a request is a step of "Raises" in spec/adjustments.md.
func isRaise(request *protocol.Request) bool {
	return request.Operation == protocol.OperationAdjust && request.Quantity > 0 ||
		request.Operation == protocol.OperationIncreaseLimit || request.Operation == protocol.OperationUnclaim
}

// advanceRaise handles the response to one step of a raise.
func (router *router) advanceRaise(current *call, response *protocol.Response) {
	request, code := current.request, response.Code
	switch operation := request.Operation; {
	case operation == protocol.OperationAdjust && code == protocol.CodeOK:
		request.Query = &protocol.Query{Claim: response.Claim, ClaimCallID: current.id}
		request.Query.ClaimRecoveryNumber, request.Query.ClaimedAfterRecovery = response.ClaimRecoveryNumber, response.ClaimedAfterRecovery
		router.startStep(current, protocol.OperationIncreaseLimit)
	case operation == protocol.OperationIncreaseLimit && code == protocol.CodePoolDeleted:
		// The raise took effect before the deletion, so it keeps its id.
		router.respond(current, &protocol.Response{Code: protocol.CodePoolNotFound})
	case operation == protocol.OperationIncreaseLimit && (code == protocol.CodePoolNotFound || code == protocol.CodeLimitTooLarge || code == protocol.CodeCancelled):
		current.rejection, current.isRejectionReplayed = code, response.Replayed
		request.Query = &protocol.Query{Claim: request.Query.Claim, ClaimCallID: request.Query.ClaimCallID, Rejection: code}
		router.startStep(current, protocol.OperationUnclaim)
	case operation == protocol.OperationUnclaim && code == protocol.CodeOK && current.rejection == protocol.CodeCancelled:
		// The claim was rejected in another call, for a reason that no longer holds.
		router.startStep(current, protocol.OperationAdjust)
	case operation == protocol.OperationUnclaim && code == protocol.CodeOK:
		router.respond(current, &protocol.Response{Code: current.rejection, Replayed: current.isRejectionReplayed})
	default:
		router.respond(current, response)
	}
}

// startStep takes a new call id, so that a repeated response to one step cannot pass for the next one's.
func (router *router) startStep(current *call, operation protocol.Operation) {
	current.request.Operation, current.id = operation, router.takeCallID(int(current.id&slotMask))
	shard, _ := selectShard(router.engine.config.Cluster, current.request)
	if failpoint.IsEnabled("limit_increased_outside_origin") {
		shard = current.route.shard
	}
	current.route = router.engine.directory.getRoute(shard)
	router.markReady(current)
}
