package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

const healthyPool = "healthy"

// The expiries write 25 MB while slow disks keep the pipeline of batches full.
func TestMassExpiryOnSlowDisksCommits(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const holdCount, groupSize = 30000, 2000
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 10_000_000)
	home, padding := topology.MakeShardID(0, 0), strings.Repeat("x", 240)
	for range holdCount / groupSize {
		var calls []*Call
		for len(calls) < groupSize {
			if id := scenario.MakeID(0) + padding; scenario.getHome(id) == home {
				calls = append(calls, scenario.Submit(scenario.GetLeader(home), makeHold(id, 1, 10*time.Second), nil))
			}
		}
		scenario.WaitForResponses(calls...)
	}
	scenario.expectUnits(holdCount, holdCount)
	for _, node := range scenario.ListSiteNodes(0) {
		scenario.Kill(node)
	}
	for _, node := range scenario.ListSiteNodes(0) {
		scenario.nodes[node].diskLatency = 30 * time.Millisecond
		scenario.Start(node)
	}
	scenario.RunFor(9 * time.Second)
	scenario.expectUnits(holdCount, holdCount)
	scenario.RunFor(10 * time.Second)
	scenario.expectUnits(0, 0)
}

// blockedPool is one site of two nodes. The holds of showPool at requestShard are overdue, but the pool's origin has
// their count and is down, so their expiries wait until heal is called.
type blockedPool struct {
	*scenario
	requestShard topology.ShardID
	holds        []*Call
	heal         func()
}

func newBlockedPool(t *testing.T, holdCount int) *blockedPool {
	scenario := newScenario(t, Config{ShardCounts: []int{2}, ReplicaCount: 1}, int64(holdCount))
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: healthyPool, Quantity: 30000})
	originNode := scenario.GetCluster().GetOrigin(showPool).GetPreferredNode()
	blocked := &blockedPool{scenario: scenario, requestShard: scenario.GetCluster().GetPoolShard(showPool, 0, 1), heal: func() { scenario.Start(originNode) }}
	for range holdCount {
		blocked.holds = append(blocked.holds, scenario.submitAtHome(makeHold(scenario.MakeHomedID(blocked.requestShard), 1, 15*time.Second), nil))
		scenario.RunFor(time.Millisecond)
	}
	scenario.expectCode(protocol.CodeSoldOut, 0, makeGrant(scenario.MakeHomedID(blocked.requestShard), 1))
	scenario.RunFor(time.Second)
	scenario.Kill(originNode)
	scenario.RunFor(20 * time.Second)
	scenario.expectUnits(int64(holdCount), int64(holdCount))
	return blocked
}

// requireHealthyPool checks that a hold in another pool is granted at its first attempt, and expires on time.
func (blocked *blockedPool) requireHealthyPool() {
	blocked.t.Helper()
	node, hold := blocked.GetLeader(blocked.requestShard), makeHold(blocked.MakeHomedID(blocked.requestShard), 1, time.Second)
	hold.Pool = healthyPool
	process := blocked.nodes[node].process
	pendingCount, limit := len(process.pendingCalls), process.engine.GetAdmissionLimit()
	blocked.require(pendingCount < limit, "pendingCount=%d has reached the node's admission limit=%d", pendingCount, limit)
	call := blocked.submitOnce(node, hold)
	blocked.require(call.Response.Code == protocol.CodeOK, "%v, expected ok", call)
	blocked.RunFor(2 * time.Second)
	blocked.require(blocked.GetTotals(healthyPool).Held == 0, "the hold in pool=%q has not expired", healthyPool)
}

func TestBlockedExpiriesDoNotDelayOtherPools(t *testing.T) {
	blocked := newBlockedPool(t, 5000)
	blocked.requireHealthyPool()
	blocked.heal()
	blocked.RunFor(5 * time.Second)
	blocked.expectUnits(0, 0)
}

// The healthy pool's expiries need slots too, because its count is at its broker. At a remote member, the blocked ones are
// handed to a serving broker, whose count the origin's site has used.
func TestManyBlockedPoolsLeaveExpirySlots(t *testing.T) { expireBesideBlockedPools(t, false) }

func TestCartsOfManyBlockedPoolsLeaveExpirySlots(t *testing.T) {
	longtest.SkipByDefault(t)
	expireBesideBlockedPools(t, true)
}

func expireBesideBlockedPools(t *testing.T, usesCarts bool) {
	t.Parallel()
	const blockedPoolCount, holdCount, firstTTL = 12, 1000, 30 * time.Second
	const stopped, healthy, localMember topology.ShardID = 0, 1, 2
	for name, home := range map[string]topology.ShardID{"local": localMember, "remote": topology.MakeShardID(1, 2)} {
		t.Run(name, func(t *testing.T) {
			scenario := newEmptyScenario(t, Config{ShardCounts: []int{3, 3}, ReplicaCount: 1})
			if usesCarts {
				scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: "parking", Quantity: 1_000_000})
			}
			var pool string
			var dueAt time.Duration
			submitHold := func(home topology.ShardID, quantity int64, dueAt time.Duration) *Call {
				hold := makeHold(scenario.MakeHomedID(home), quantity, dueAt-scenario.GetTime())
				if hold.Pool = pool; usesCarts {
					hold = makeCart(hold.ID, dueAt-scenario.GetTime(), quantity, pool, "parking")
				}
				return scenario.submitAtHome(hold, nil)
			}
			for index, nameIndex := 0, 0; index <= blockedPoolCount; index++ {
				origin, limit := stopped, int64(holdCount*(1+home.GetSiteIndex()))
				if dueAt = firstTTL + time.Duration(index)*time.Second; index == blockedPoolCount {
					origin = healthy
				}
				for pool = ""; pool == "" || scenario.GetCluster().GetOrigin(pool) != origin; nameIndex++ {
					pool = fmt.Sprint("pool-", nameIndex)
				}
				scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: pool, Quantity: limit})
				if limit > holdCount {
					scenario.WaitForResponses(submitHold(localMember, holdCount, firstTTL-5*time.Second))
				}
				var calls []*Call
				for range holdCount + 1 { // The refusal of the last moves the count.
					calls = append(calls, submitHold(home, 1, dueAt))
				}
				scenario.WaitForResponses(calls...)
				scenario.require(scenario.GetTotals(pool).Held == limit, "totals=%+v, expected held=%d", scenario.GetTotals(pool), limit)
			}
			scenario.Kill(stopped.GetPreferredNode())
			scenario.SetNetworkDelay(scenario.GetCluster().GetBroker(pool, home.GetSiteIndex()).GetPreferredNode(), 20*time.Millisecond)
			scenario.RunFor(dueAt + progressDelay - scenario.GetTime())
			scenario.require(scenario.GetTotals(pool).Held == 0, "the healthy pool has totals=%+v, expected held=0", scenario.GetTotals(pool))
			scenario.finish()
		})
	}
}

// Every response for seconds is slow. That is no queue, so admission control must not react to it.
func TestBlockedCallsDoNotShedOtherPools(t *testing.T) {
	blocked := newBlockedPool(t, 700)
	for _, hold := range blocked.holds {
		blocked.Submit(blocked.GetLeader(blocked.requestShard), protocol.Request{Operation: protocol.OperationConfirm, ID: hold.Request.ID}, nil)
		blocked.RunFor(5 * time.Millisecond)
	}
	blocked.requireHealthyPool()
}
