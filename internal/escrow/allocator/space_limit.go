package allocator

import (
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

func (leader *leader) isSpaceLow(level protocol.SpaceLevel) bool {
	return leader.Log.GetSpaceLevel() >= level
}

// isAnyBrokerSpaceLow reports whether a new pool would use the disk reserve of one of its brokers.
func (leader *leader) isAnyBrokerSpaceLow(pool string) bool {
	for siteIndex := range leader.servingCluster.Sites {
		if leader.Network.IsSpaceLow(leader.servingCluster.GetBroker(pool, siteIndex)) {
			return true
		}
	}
	return false
}

// rejectIfSpaceIsLow completes a client's call if the shard has reached level, and reports whether it did. It saves nothing, so
// the caller must have ruled out a replay, and must not have written.
func (leader *leader) rejectIfSpaceIsLow(current *call, level protocol.SpaceLevel) bool {
	isRejected := !current.isInternal && leader.isSpaceLow(level)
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

// getCompletionSpaceLevel returns the lowest level that refuses the first confirm or cancel of an id. Only a grant may use the reserve.
func getCompletionSpaceLevel(record *ledger.Record) protocol.SpaceLevel {
	if record.Outcome == protocol.OutcomeGranted {
		return protocol.SpaceRefusesCompletions
	}
	return protocol.SpaceRefusesIDs
}

// getRefusalSpaceLevel returns the lowest level at which a refusal is not saved. A caller can vary its parameters without limit, so
// only the refusals that an existing grant or pool gives to a cancel or a deletion may use the reserve.
func getRefusalSpaceLevel(code protocol.Code) protocol.SpaceLevel {
	switch code {
	case protocol.CodeConfirmed, protocol.CodePoolInUse, protocol.CodePoolHasChildren:
		return protocol.SpaceRefusesCompletions
	default:
		return protocol.SpaceRefusesIDs
	}
}
