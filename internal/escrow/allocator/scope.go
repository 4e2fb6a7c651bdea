package allocator

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// admitScope reports whether the id of a call is unused, or has a grant within the call's scope. If not, it refuses the call.
func (allocator *Allocator) admitScope(current *call) bool {
	record, _, err := allocator.ledger.GetRecord(current.request.ID)
	if allocator.recordError(err) {
		return false
	}
	isAdmitted := current.request.Scope.HasGrant(new(record.Describe(current.request.ID)))
	if !isAdmitted {
		allocator.calls.completeWithCode(current, protocol.CodeOutOfScope)
	}
	return isAdmitted
}
