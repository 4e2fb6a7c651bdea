package recovery

import (
	"cmp"
	"fmt"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// CommitPoint is a state that a shard has committed.
type CommitPoint struct {
	group.Position
	Records RecordPrefix
}

// IsKnown is false for the zero value.
func (prefix RecordPrefix) IsKnown() bool { return prefix != RecordPrefix{} }

// ExtendTo returns the later of two points. Of two histories, that is the one with more records.
func (point CommitPoint) ExtendTo(other CommitPoint) CommitPoint {
	isLater := other.Index > point.Index || (other.Position == point.Position && other.Records.IsKnown())
	if point.Records.IsKnown() && other.Records.IsKnown() && point.Records.Length != other.Records.Length {
		isLater = other.Records.Length > point.Records.Length
	}
	if isLater {
		return other
	}
	return point
}

// AreDifferentIncarnations is false if either is unknown.
func AreDifferentIncarnations(left, right uint64) bool {
	return left != right && left != 0 && right != 0 && !failpoint.IsEnabled("incarnation_ignored")
}

// Merge returns what e and other show together. Of two incarnations, the first that has served prevails.
func (e Evidence) Merge(other Evidence) Evidence {
	if AreDifferentIncarnations(e.Incarnation, other.Incarnation) {
		if other.HasServed && !e.HasServed {
			return other
		}
		return e
	}
	e.Incarnation, e.HasServed = cmp.Or(e.Incarnation, other.Incarnation), e.HasServed || other.HasServed
	e = e.WithPoint(e.GetPoint().ExtendTo(other.GetPoint()))
	if other.Membership.Version > e.Membership.Version {
		e.Membership = other.Membership
	}
	return e
}

// GetPoint returns Committed and Records.
func (e Evidence) GetPoint() CommitPoint { return CommitPoint{e.Committed, e.Records} }

// WithPoint replaces Committed and Records.
func (e Evidence) WithPoint(point CommitPoint) Evidence {
	e.Committed, e.Records = point.Position, point.Records
	return e
}

// OmitMembership returns a copy without Membership.
func (e Evidence) OmitMembership() Evidence {
	e.Membership = group.Membership{}
	return e
}

// Validate rejects a peer's malformed evidence.
func (e *Evidence) Validate() error {
	if max(e.Committed.Term, e.Membership.Position.Term) > group.MaxCounter || e.Records.Length < 0 || (e.Membership.Version > 0 && !e.Membership.IsValid()) {
		return fmt.Errorf("evidence has an invalid committed=%v, records=%+v or membership=%+v", e.Committed, e.Records, e.Membership)
	}
	return nil
}
