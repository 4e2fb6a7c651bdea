package allocator

import (
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The origin's part of "Delayed deletions" in spec/adjustments.md.

// maxFenceTimes bounds Allocator.fenceAdvancedAt, whose pools need not exist.
const maxFenceTimes = 4096

type deletionKey struct {
	pool  string
	force bool
}

func (allocator *Allocator) executeFenceDeletion(current *call) {
	request := &current.request
	key := deletionKey{strings.Clone(request.Pool), request.Query.Force}
	if request.Query.Rejection != 0 {
		allocator.ledger.AdvanceDeletionFence(request)
		if len(allocator.fenceAdvancedAt) == maxFenceTimes {
			clear(allocator.fenceAdvancedAt)
			allocator.fenceTimesClearedAt = allocator.now.Monotonic
		}
		allocator.fenceAdvancedAt[key] = allocator.now.Monotonic
	}
	response := protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{AgeMillis: allocator.getFenceAge(key).Milliseconds()}}
	if allocator.ledger.GetPool(request.Pool).IsDeleted() {
		response.Code = protocol.CodePoolDeleted
	}
	var err error
	if response.Claim, err = allocator.ledger.GetDeletionFence(request); !allocator.failOn(err) {
		allocator.completeCall(current, &response)
	}
}

// getFenceAge returns a lower bound of the time since the fence last advanced.
func (allocator *Allocator) getFenceAge(key deletionKey) time.Duration {
	return allocator.now.Monotonic - max(allocator.fenceAdvancedAt[key], allocator.fenceTimesClearedAt)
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
