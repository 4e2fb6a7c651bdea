package group

import "cmp"

// MaxCounter bounds a peer's terms and indexes, so that arithmetic on them cannot overflow.
const MaxCounter = 1 << 62

// Compare orders logs by their last entries, as Raft elections do.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// IsBefore reports whether a log that ends at p would lose an election to one that ends at other.
func (p Position) IsBefore(other Position) bool { return p.Compare(other) < 0 }

// Reaches reports whether a log that ends at p can hold the committed entry at other.
func (p Position) Reaches(other Position) bool { return p.Term >= other.Term && p.Index >= other.Index }
