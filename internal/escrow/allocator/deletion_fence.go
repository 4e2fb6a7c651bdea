package allocator

import (
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The origin's part of "Delayed deletions" in spec/adjustments.md.

type deletionKey struct {
	pool  string
	force bool
}

func (allocator *Allocator) executeFenceDeletion(current *call) {
	request := &current.request
	key := deletionKey{strings.Clone(request.Pool), request.Query.Force}
	if request.Query.Rejection != 0 {
		allocator.ledger.AdvanceDeletionFence(request)
		allocator.fenceAdvancedAt[key] = allocator.now.Monotonic
	}
	age := allocator.now.Monotonic - max(allocator.fenceAdvancedAt[key], allocator.termStartedAt)
	response := protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{AgeMillis: age.Milliseconds()}}
	if allocator.ledger.GetPool(request.Pool).IsDeleted() {
		response.Code = protocol.CodePoolDeleted
	}
	var err error
	if response.Claim, err = allocator.ledger.GetDeletionFence(request); !allocator.failOn(err) {
		allocator.completeCall(current, &response)
	}
}

// rejectFencedDeletion reports whether the deletion must not start, and has then completed the call.
func (allocator *Allocator) rejectFencedDeletion(current *call) bool {
	request := &current.request
	if account := allocator.ledger.GetPool(request.Pool); request.Query.Claim == 0 || account == nil || account.IsDeleted() {
		return false
	}
	fence, err := allocator.ledger.GetDeletionFence(request)
	if allocator.failOn(err) {
		return true
	}
	if fence != request.Query.Claim {
		allocator.completeWithCode(current, protocol.CodeCancelled)
	}
	return fence != request.Query.Claim
}
