package floor

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// shardPart is one shard's part of a pool. A site's first shard is its broker, and the first site's is the origin.
type shardPart struct {
	count, returning int64
	sum              Sum
}

func drawShardPart(t *rapid.T, role Role, isComplete bool) shardPart {
	allocated := rapid.Int64Range(0, 10).Draw(t, "allocated")
	part := shardPart{count: allocated, returning: rapid.Int64Range(0, allocated).Draw(t, "returning")}
	if role.IsOrigin {
		part.count -= 100
	}
	var stable StableCount
	if isComplete || rapid.IntRange(0, 4).Draw(t, "isKnown") > 0 {
		stable.Observe(part.count, &countLog{counts: []int64{0, 0}})
	}
	part.sum = NewSum(role, &stable, part.returning)
	return part
}

func TestFloorsAreTrueAndExactWithAllReports(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		isComplete := rapid.Bool().Draw(t, "isComplete")
		// sendReport takes the total of the scope's counts after the waiting returns.
		sendReport := func(from, to *shardPart, scope protocol.FloorScope, total int64) {
			floor, found := from.sum.GetMaxFloor(scope)
			if found && floor > total || isComplete && from.sum.role.IsBroker && (!found || floor != total) {
				t.Fatalf("role=%+v scope=%d: floor=%d found=%t with total=%d isComplete=%t", from.sum.role, scope, floor, found, total, isComplete)
			}
			if isComplete || rapid.Bool().Draw(t, "isDelivered") {
				to.sum.AddReport(&protocol.LinkReport{Scope: scope, HasFloor: found, Floor: floor}, from.sum.role.IsOrigin)
			}
		}
		var sites [3][3]shardPart
		var siteTotals [len(sites)]int64
		var poolTotal int64
		for siteIndex := range sites {
			for index := range sites[siteIndex] {
				part := &sites[siteIndex][index]
				*part = drawShardPart(t, Role{IsBroker: index == 0, IsOrigin: index == 0 && siteIndex == 0}, isComplete)
				if siteTotals[siteIndex] += part.count - part.returning; index > 0 {
					sendReport(part, &sites[siteIndex][0], protocol.ScopeShard, part.count-part.returning)
				}
			}
			poolTotal += siteTotals[siteIndex]
		}
		for siteIndex := range sites {
			// The second shard substitutes for the broker.
			for index := range 2 {
				for fromIndex := range sites {
					if fromIndex != siteIndex {
						sendReport(&sites[fromIndex][0], &sites[siteIndex][index], protocol.ScopeSite, siteTotals[fromIndex])
					}
				}
				sendReport(&sites[siteIndex][index], &sites[siteIndex][2], protocol.ScopePool, poolTotal)
			}
			for index, part := range sites[siteIndex] {
				bound, current := part.sum.GetBound(), part.sum.GetCurrentBound()
				if bound < -poolTotal || current < -poolTotal-part.returning || current > bound || isComplete && index != 1 && bound != -poolTotal {
					t.Fatalf("site=%d index=%d: bound=%d currentBound=%d with unallocated=%d isComplete=%t", siteIndex, index, bound, current, -poolTotal, isComplete)
				}
			}
		}
	})
}

func TestOnlyTheBrokerHasASiteFloor(t *testing.T) {
	stable := StableCount{isKnown: true}
	for _, isBroker := range []bool{false, true} {
		sum := NewSum(Role{IsBroker: isBroker}, &stable, 0)
		_, hasSiteFloor := sum.GetMaxFloor(protocol.ScopeSite)
		if _, hasShardFloor := sum.GetMaxFloor(protocol.ScopeShard); hasSiteFloor != isBroker || hasShardFloor == isBroker {
			t.Errorf("isBroker=%t: hasSiteFloor=%t hasShardFloor=%t, expected only the floor of its role", isBroker, hasSiteFloor, hasShardFloor)
		}
	}
}
