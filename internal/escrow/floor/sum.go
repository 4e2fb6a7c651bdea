// Package floor holds the rules of spec/streams.md that make a sold_out response true. It has no I/O and no policy: its
// methods are safe to call at any time.
//
// A shard's count is the units that it has granted and not got back, less the limit at the origin, so all counts add up to
// minus the unallocated units. A floor is a lower bound on the counts of some shards, which stands while its lease lasts.
package floor

import (
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Role is a shard's position in one pool.
type Role struct {
	// IsBroker is set for the one shard of each site that speaks for its members, and not for a substitute.
	IsBroker, IsOrigin bool
}

// Sum combines one shard's count with the floors that it holds, at one instant. Only the origin's count can be negative, so
// any other floor that is missing counts as 0.
type Sum struct {
	role Role
	// hasCount is false if the shard's own count is unknown.
	hasCount         bool
	count, returning int64
	members, sites   int64
	hasOriginSite    bool
	// bound is the lowest that a broker has given.
	bound int64
}

// NewSum starts with the shard's own part. returning is the units of the returns that wait for lower floors.
func NewSum(role Role, count *StableCount, returning int64) Sum {
	sum := Sum{role: role, returning: returning, bound: protocol.NoBound}
	sum.count, sum.hasCount = count.GetValue()
	return sum
}

// AddReport takes the report of each peer whose lease is valid, once.
func (sum *Sum) AddReport(report *protocol.LinkReport, isFromOrigin bool) {
	switch {
	case !report.HasFloor:
	case report.Scope == protocol.ScopePool:
		sum.bound = min(sum.bound, -report.Floor)
	case report.Scope == protocol.ScopeSite:
		sum.sites, sum.hasOriginSite = sum.sites+report.Floor, sum.hasOriginSite || isFromOrigin
	default:
		sum.members += report.Floor
	}
}

// GetMaxFloor returns the highest floor that the shard may publish for scope. A published floor that exceeds it must be
// lowered before the next packet leaves.
func (sum *Sum) GetMaxFloor(scope protocol.FloorScope) (floor int64, found bool) {
	own := sum.count - sum.returning
	if failpoint.IsEnabled("floor_ignores_returning") {
		own = sum.count
	}
	switch {
	case scope == protocol.ScopeShard:
		return own, !sum.role.IsBroker && sum.hasCount
	case scope == protocol.ScopeSite:
		return own + sum.members, sum.role.IsBroker && sum.hasCount
	case sum.role.IsBroker && sum.hasCount:
		return own + sum.members + sum.sites, sum.role.IsOrigin || sum.hasOriginSite || failpoint.IsEnabled("bound_without_origin")
	default:
		return sum.sites, sum.hasOriginSite
	}
}

// GetBound returns the most units that can be unallocated once the waiting returns are applied, or protocol.NoBound.
func (sum *Sum) GetBound() int64 {
	if floor, found := sum.GetMaxFloor(protocol.ScopePool); found {
		return min(-floor, sum.bound)
	}
	return sum.bound
}

// GetCurrentBound is GetBound before those returns.
func (sum *Sum) GetCurrentBound() int64 {
	current := *sum
	current.returning = 0
	return current.GetBound()
}
