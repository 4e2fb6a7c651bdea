package allocator

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// admitScope reports whether the id of a call is unused, or has a grant within the call's scope. If not, it refuses the call.
func (allocator *Allocator) admitScope(current *call) bool {
	record, _, err := allocator.ledger.GetRecord(current.request.ID)
	if allocator.recordError(err) {
		return false
	}
	request, grant := &current.request, record.Describe(current.request.ID)
	if mayHaveChannel, err := allocator.ledger.MayHaveChannel(request.ID, &record, request.Scope.Channel); allocator.recordError(err) {
		return false
	} else if mayHaveChannel { // A repeat of the grant request then matches the record.
		grant.Channel, request.Channel = request.Scope.Channel, ""
	}
	isAdmitted := request.Scope.HasGrant(&grant)
	if !isAdmitted {
		allocator.calls.completeWithCode(current, protocol.CodeOutOfScope)
	}
	return isAdmitted
}
