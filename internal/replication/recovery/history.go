package recovery

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// A shard that has served on restored disks has two histories, and a position does not tell them apart: both can have
// an entry of the same term and index. The record log does. It holds every decided request, and its checksums are chained.

// CommitPoint is a state that a shard has committed.
type CommitPoint struct {
	group.Position
	Records RecordPrefix
}

func (prefix RecordPrefix) isKnown() bool { return prefix != RecordPrefix{} }

// ExtendTo returns the later of two points. Of two histories, that is the one with more records.
func (point CommitPoint) ExtendTo(other CommitPoint) CommitPoint {
	isLater := other.Index > point.Index || (other.Position == point.Position && other.Records.isKnown())
	if point.Records.isKnown() && other.Records.isKnown() && point.Records.Length != other.Records.Length {
		isLater = other.Records.Length > point.Records.Length
	}
	if isLater {
		return other
	}
	return point
}

func (s *State) getAppliedPoint() CommitPoint {
	return CommitPoint{s.config.Replica.GetApplied().Position, s.config.Replica.GetAppliedRecords()}
}

// ExtendWatermark returns next with the evidence of previous and of the applied entries.
func (s *State) ExtendWatermark(previous, next Watermark) Watermark {
	point := CommitPoint{previous.Committed, previous.Records}.ExtendTo(s.getAppliedPoint())
	next.Incarnation, next.HasServed, next.Committed, next.Records = s.incarnation, s.hasServed, point.Position, point.Records
	return next
}

// historyRelation is how a commitPoint compares with a replica's applied state.
type historyRelation int

const (
	// relationCovered: the replica has every record of the point.
	relationCovered historyRelation = iota
	// relationAhead: the point may follow the applied state.
	relationAhead
	// relationConflicting: the point is of another history, and has records that this one will never have.
	relationConflicting
)

// compareHistory is the table of rule 13.
func (s *State) compareHistory(point CommitPoint) historyRelation {
	applied := s.config.Replica.GetApplied()
	isAhead, records := point.Index > applied.Index, point.Records
	if failpoint.IsEnabled("history_identified_by_index") {
		records = RecordPrefix{}
	}
	switch {
	case !records.isKnown():
	case records.Length > applied.RecordLength:
		if !isAhead {
			return relationConflicting
		}
	default:
		switch own := s.config.Replica.ReadRecordPrefix(records.Length); {
		case !own.isKnown(): // The point ends among records that compaction has dropped, so only its index can be compared.
		case own != records:
			return relationConflicting
		case records.Length < applied.RecordLength:
			return relationCovered // At a higher index, it is of a fork that has decided nothing.
		}
	}
	if isAhead {
		return relationAhead
	}
	return relationCovered
}
