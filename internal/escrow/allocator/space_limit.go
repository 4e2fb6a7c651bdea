package allocator

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// rejectIfSpaceIsLow completes a client's call if the shard has reached level, and reports whether it did. It saves nothing, so
// the caller must have ruled out a replay, and must not have written.
func (leader *leader) rejectIfSpaceIsLow(current *call, level protocol.SpaceLevel) bool {
	isRejected := !current.isInternal && leader.Log.GetSpaceLevel() >= level
	if isRejected {
		leader.calls.completeWithCode(current, protocol.CodeOverloaded)
	}
	return isRejected
}

// getRejectingSpaceLevel returns the lowest level that refuses a grant or an adjustment with a new id.
func getRejectingSpaceLevel(request *protocol.Request) protocol.SpaceLevel {
	switch {
	case request.Operation == protocol.OperationAdjust:
		return protocol.SpaceRefusesIDs
	case request.TTLMillis > 0:
		return protocol.SpaceRefusesRows
	default:
		return protocol.SpaceRefusesGrants
	}
}
