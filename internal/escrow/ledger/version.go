package ledger

import (
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/orderstate"
)

// FirstVersion is the Record.Version of a grant or a refusal as it was decided.
const FirstVersion = orderstate.FirstVersion

// getNextVersion skips FirstVersion for a record of an earlier release, so that it always means an unchanged decision.
func (record *Record) getNextVersion() uint64 { return max(record.Version, FirstVersion) + 1 }

// getVersionAfterReturn gives the removals of an amendment the version that its additions have saved.
func (record *Record) getVersionAfterReturn(eventType protocol.EventType) uint64 {
	if eventType == protocol.EventAmended {
		return record.Version
	}
	return record.getNextVersion()
}

// GetDecisionVersion returns the Version that the record had at its decision.
func (record *Record) GetDecisionVersion() uint64 {
	if record.PredatesVersions {
		return 0
	}
	return min(record.Version, FirstVersion)
}
