package allocator

import (
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The origin's part of "Delayed deletions" in spec/adjustments.md.

// maxFenceTimes bounds poolLifecycle.fenceAdvancedAt, whose pools need not exist.
const maxFenceTimes = 4096

type deletionKey struct {
	pool  string
	force bool
}

func (lifecycle *poolLifecycle) executeFenceDeletion(current *call) {
	request := &current.request
	key := deletionKey{strings.Clone(request.Pool), request.Query.Force}
	if request.Query.Rejection != 0 {
		lifecycle.ledger.AdvanceDeletionFence(request)
		if len(lifecycle.fenceAdvancedAt) == maxFenceTimes {
			clear(lifecycle.fenceAdvancedAt)
			lifecycle.fenceTimesClearedAt = lifecycle.now.Monotonic
		}
		lifecycle.fenceAdvancedAt[key] = lifecycle.now.Monotonic
	}
	response := protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{AgeMillis: lifecycle.getFenceAge(key).Milliseconds()}}
	if lifecycle.ledger.GetPool(request.Pool).IsDeleted() {
		response.Code = protocol.CodePoolDeleted
	}
	var err error
	if response.Claim, err = lifecycle.ledger.GetDeletionFence(request); !lifecycle.recordError(err) {
		lifecycle.calls.completeCall(current, &response)
	}
}

// getFenceAge returns a lower bound of the time since the fence last advanced.
func (lifecycle *poolLifecycle) getFenceAge(key deletionKey) time.Duration {
	return lifecycle.now.Monotonic - max(lifecycle.fenceAdvancedAt[key], lifecycle.fenceTimesClearedAt)
}

// rejectFencedDeletion reports whether the deletion must not start, and has then completed the call.
func (lifecycle *poolLifecycle) rejectFencedDeletion(current *call) bool {
	request := &current.request
	if account := lifecycle.ledger.GetPool(request.Pool); request.Query.Claim == 0 || account == nil || account.IsDeleted() {
		return false
	}
	fence, err := lifecycle.ledger.GetDeletionFence(request)
	if lifecycle.recordError(err) {
		return true
	}
	if fence != request.Query.Claim {
		lifecycle.calls.completeWithCode(current, protocol.CodeCancelled)
	}
	return fence != request.Query.Claim
}
