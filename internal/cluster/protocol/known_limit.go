package protocol

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

//go:generate go tool msgp -file known_limit.go -io=false -tests=false
//msgp:vartuple KnownLimit DecreaseTotal UnconfirmedDecreases
//msgp:replace topology.ShardID with:uint32
//msgp:limit arrays:1048576

// KnownLimit is what one or more shards know of the whole pool's limit. Its slices are shared, and never modified.
type KnownLimit struct {
	// Limit is the limit that the origin announced with Version, and IncludedDecreases the decreases that it had then subtracted.
	Version           uint64
	Limit             int64
	IncludedDecreases []DecreaseTotal
	// UnconfirmedDecreases has an element for each of the shards whose decreases the origin has not all confirmed.
	UnconfirmedDecreases []UnconfirmedDecreases
}

// DecreaseTotal is the units that a shard has ever removed from the limit. It wraps around at 2^64. A pool's row stores this encoding too.
type DecreaseTotal struct {
	Shard topology.ShardID
	Units uint64
}

// UnconfirmedDecreases is the last Units of a shard's Total.
type UnconfirmedDecreases struct {
	Total DecreaseTotal
	Units int64
}

// Merge combines the knowledge of two disjoint sets of shards.
func (known KnownLimit) Merge(other KnownLimit) KnownLimit {
	decreases := slices.Concat(known.UnconfirmedDecreases, other.UnconfirmedDecreases)
	if known.IsReplacedBy(&other) {
		known = other
	}
	known.UnconfirmedDecreases = decreases
	return known
}

// IsReplacedBy reports whether Merge takes the Version and Limit of other.
func (known KnownLimit) IsReplacedBy(other *KnownLimit) bool {
	return other.Version > known.Version || other.Version == known.Version && other.Limit >= known.Limit
}

// GetLimit returns the last known limit. A version can reach a shard through a third one, before the confirmation
// of the decreases that it includes.
func (known KnownLimit) GetLimit() int64 {
	limit := known.Limit
	for _, decreases := range known.UnconfirmedDecreases {
		units := decreases.Units
		if index := slices.IndexFunc(known.IncludedDecreases, func(included DecreaseTotal) bool { return included.Shard == decreases.Total.Shard }); index >= 0 {
			units = min(units, max(int64(decreases.Total.Units-known.IncludedDecreases[index].Units), 0))
		}
		limit -= units
	}
	return max(limit, 0)
}
