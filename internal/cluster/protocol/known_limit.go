package protocol

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

//go:generate go tool msgp -file known_limit.go -io=false -tests=false
//msgp:tuple KnownLimit BurnTotal UnconfirmedBurns
//msgp:replace topology.ShardID with:uint32
//msgp:limit arrays:1048576

// KnownLimit is what one or more shards know of the whole pool's limit. Its slices are shared, and never modified.
type KnownLimit struct {
	// Limit is the limit that the origin announced with Version, and IncludedBurns the burns that it had then subtracted.
	Version       uint64
	Limit         int64
	IncludedBurns []BurnTotal
	// UnconfirmedBurns has an element for each of the shards whose decreases the origin has not all confirmed.
	UnconfirmedBurns []UnconfirmedBurns
}

// BurnTotal is the units that a shard has ever burned. It wraps around at 2^64. A pool's row stores this encoding too.
type BurnTotal struct {
	Shard topology.ShardID
	Units uint64
}

// UnconfirmedBurns is the last Units of a shard's Total.
type UnconfirmedBurns struct {
	Total BurnTotal
	Units int64
}

// Merge combines the knowledge of two disjoint sets of shards.
func (known KnownLimit) Merge(other KnownLimit) KnownLimit {
	burns := slices.Concat(known.UnconfirmedBurns, other.UnconfirmedBurns)
	if other.Version > known.Version || other.Version == known.Version && other.Limit >= known.Limit {
		known = other
	}
	known.UnconfirmedBurns = burns
	return known
}

// GetLimit returns the last known limit. A version can reach a shard through a third one, before the confirmation
// of the burns that it includes.
func (known KnownLimit) GetLimit() int64 {
	limit := known.Limit
	for _, burns := range known.UnconfirmedBurns {
		units := burns.Units
		if index := slices.IndexFunc(known.IncludedBurns, func(included BurnTotal) bool { return included.Shard == burns.Total.Shard }); index >= 0 {
			units = min(units, max(int64(burns.Total.Units-known.IncludedBurns[index].Units), 0))
		}
		limit -= units
	}
	return max(limit, 0)
}
