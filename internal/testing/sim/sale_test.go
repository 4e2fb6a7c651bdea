package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const scheduledPool = "scheduled"

func (scenario *scenario) createScheduledPool(limit int64, delay time.Duration) (opensAt time.Duration) {
	opensAt = (scenario.GetTime() + delay).Truncate(time.Millisecond)
	query := &protocol.Query{OpensAtMillis: (wallEpoch + opensAt).Milliseconds()}
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: scheduledPool, Quantity: limit, Query: query})
	return opensAt
}

func (scenario *scenario) makeSiteSaleCall(operation protocol.Operation, id string, siteIndex int) protocol.Request {
	return makeSaleCall(operation, showPool, id, scenario.cluster.GetBroker(showPool, siteIndex))
}

func (scenario *scenario) expectAtShards(expected protocol.Code, pool string, shards []topology.ShardID) {
	scenario.t.Helper()
	for _, home := range shards {
		scenario.expectCode(expected, home.GetSiteIndex(), protocol.Request{Operation: protocol.OperationGrant, ID: scenario.MakeShardID(home), Pool: pool, Quantity: 1})
	}
}

func (scenario *scenario) expectPendingSites(request protocol.Request, siteIndexes ...int) {
	scenario.t.Helper()
	call := scenario.submitOnce(scenario.GetLeader(request.Query.Shard), request)
	report := call.Response.Report
	scenario.require(report != nil && slices.EqualFunc(report.PendingSites, siteIndexes, func(name string, index int) bool { return name == scenario.cluster.Sites[index].Name }),
		"%v with report=%+v, expected pendingSites=%v", call, report, siteIndexes)
}

func TestScheduledPoolOpensOnBothSidesOfASplit(t *testing.T) {
	scenario := newCheckout(t, 1)
	opensAt, shards := scenario.createScheduledPool(30, 5*time.Second), scenario.cluster.ListShards()
	early := protocol.Request{Operation: protocol.OperationGrant, ID: scenario.MakeID(0), Pool: scheduledPool, Quantity: 1}
	scenario.expectCode(protocol.CodePoolClosed, 0, early)
	scenario.Partition(scenario.ListSiteNodes(scenario.cluster.GetOrigin(scheduledPool).GetSiteIndex()))
	scenario.expectAtShards(protocol.CodePoolClosed, scheduledPool, shards)
	scenario.RunFor(opensAt - scenario.GetTime())
	scenario.expectAtShards(protocol.CodeOK, scheduledPool, shards)
	scenario.expectCode(protocol.CodeOK, 0, early)
	scenario.finish()
}

func TestScheduledPoolRefusesNobodyForGood(t *testing.T) {
	scenario := newCheckout(t, 1)
	scenario.createScheduledPool(0, time.Hour)
	for range 2 {
		scenario.expectAtShards(protocol.CodePoolClosed, scheduledPool, scenario.cluster.ListShards())
	}
	scenario.finish()
}

func TestClosedPoolKeepsItsGrantsAndDoesNotResell(t *testing.T) {
	scenario := newCheckout(t, 6)
	expiring, confirmed := makeHold(scenario.MakeID(0), 2, time.Second), makeHold(scenario.MakeID(1), 4, time.Minute)
	scenario.expectCode(protocol.CodeOK, 1, confirmed)
	scenario.expectCode(protocol.CodeOK, 0, expiring)
	scenario.expectCode(protocol.CodeOK, 2, scenario.makeSiteSaleCall(protocol.OperationClosePool, "pause", 2))
	scenario.expectCode(protocol.CodeOK, 1, confirmed)
	scenario.expectCode(protocol.CodeOK, 1, protocol.Request{Operation: protocol.OperationConfirm, ID: confirmed.ID})
	scenario.expectCode(protocol.CodeOK, 1, makeRelease(confirmed.ID, "refund", 1))
	scenario.expectCode(protocol.CodeOK, 2, makeAdjustment(scenario.MakeID(2), -1))
	scenario.RunFor(3 * time.Second)
	scenario.expectUnits(3, 0)
	scenario.expectAtShards(protocol.CodePoolClosed, showPool, scenario.cluster.ListShards())

	scenario.expectCode(protocol.CodeIDConflict, 0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "pause", 0))
	scenario.SetWallOffset(scenario.GetLeader(scenario.cluster.GetBroker(showPool, 0)), -time.Minute)
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "resume", 0))
	repeat := scenario.expectCode(protocol.CodeOK, 1, scenario.makeSiteSaleCall(protocol.OperationClosePool, "pause", 1))
	scenario.require(repeat.Response.Replayed, "%v, expected a replay", repeat)
	scenario.expectCode(protocol.CodeOK, 1, makeGrant(scenario.MakeID(1), 2))
	scenario.finish()
}

func TestCloseRejectsWaitingRequests(t *testing.T) {
	scenario := newCheckout(t, 30)
	broker := scenario.cluster.GetBroker(showPool, 0)
	waiter := scenario.Submit(scenario.GetLeader(broker), makeGrant(scenario.MakeShardID(broker), 30), nil)
	scenario.RunFor(5 * time.Millisecond)
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "pause", 0))
	scenario.require(waiter.Response.Code == protocol.CodePoolClosed, "%v, expected pool_closed", waiter)
	scenario.finish()
}

func TestCloseRejectsCartsThatListThePool(t *testing.T) {
	scenario := newCheckout(t, 30)
	scenario.createPoolAt(2, "parking", 1)
	cart := makeCart(scenario.MakeShardID(scenario.cluster.GetBroker(showPool, 0)), 0, 1, "parking", showPool)
	waiter := scenario.submitAtHome(cart, nil)
	scenario.RunFor(5 * time.Millisecond)
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "pause", 0))
	scenario.require(waiter.Response.Code == protocol.CodePoolClosed && waiter.Response.Grant.Pool == showPool, "%v, expected pool_closed", waiter)
	scenario.expectCode(protocol.CodePoolClosed, 0, cart)
	scenario.expectCode(protocol.CodeOK, 1, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "resume", 1))
	scenario.expectCode(protocol.CodeOK, 0, cart)
	scenario.finish()
}

func TestLaterSaleCallWinsAcrossASplit(t *testing.T) {
	scenario := newCheckout(t, 6000)
	shards := scenario.cluster.ListShards()
	heal := scenario.Partition(scenario.ListSiteNodes(0))
	scenario.expectPendingSites(scenario.makeSiteSaleCall(protocol.OperationOpenPool, "first", 0), 1, 2)
	scenario.expectPendingSites(scenario.makeSiteSaleCall(protocol.OperationClosePool, "second", 1), 0)
	scenario.expectAtShards(protocol.CodeOK, showPool, shards[:3])
	scenario.expectAtShards(protocol.CodePoolClosed, showPool, shards[3:])
	// This side has not seen the id, and stamps it again.
	scenario.expectPendingSites(scenario.makeSiteSaleCall(protocol.OperationOpenPool, "first", 1), 0)
	for siteIndex := range 2 {
		scenario.Crash(scenario.GetLeader(scenario.cluster.GetBroker(showPool, siteIndex)))
	}
	scenario.RunFor(5 * time.Second)
	heal()
	scenario.RunFor(progressDelay)
	scenario.expectAtShards(protocol.CodePoolClosed, showPool, shards)
	scenario.finish()
}

func TestPoolAtItsCallLimitCanStillBeClosed(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{1}, ReplicaCount: 1}, 1)
	for index := range protocol.MaxSaleCalls {
		scenario.expectCode(protocol.CodeOK, 0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, fmt.Sprint(index), 0))
	}
	scenario.expectCode(protocol.CodeTooManySaleCalls, 0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "a", 0))
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "b", 0))
	scenario.expectCode(protocol.CodeTooManySaleCalls, 0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "c", 0))
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "0", 0))
	scenario.expectCode(protocol.CodePoolClosed, 0, makeGrant(scenario.MakeID(0), 1))
}

func TestEarlyAttemptsPrepareRoutingAndMoveNoRights(t *testing.T) {
	scenario := newCheckout(t, 1)
	scenario.createScheduledPool(9000, time.Minute)
	broker := scenario.cluster.GetBroker(scheduledPool, 0)
	scenario.RunFor(time.Second)
	follower := &changeFollower{shard: broker}
	scenario.requireSettledFigures(follower, []string{scheduledPool})
	previousUnits := scenario.GetFreeUnits(broker, scheduledPool)
	calls := scenario.runArrivals(time.Second/2000, time.Second, func() *Call {
		return scenario.Submit(scenario.GetLeader(broker), protocol.Request{Operation: protocol.OperationGrant, ID: scenario.MakeShardID(broker), Pool: scheduledPool, Quantity: 3}, nil)
	})
	isSpread, freeUnits := calls[len(calls)-1].Response.Routing.IsSpread, scenario.GetFreeUnits(broker, scheduledPool)
	scenario.require(len(selectCalls(calls, protocol.CodePoolClosed)) == len(calls) && isSpread && freeUnits == previousUnits,
		"isSpread=%t and freeUnits=%d, expected a spread pool, and previousUnits=%d", isSpread, freeUnits, previousUnits)
	scenario.readChanges(follower)
	scenario.require(follower.pools[scheduledPool].AttemptRate > 500, "figures=%+v, expected an AttemptRate above 500", follower.pools[scheduledPool])
	scenario.finish()
}

// Each side of a cut stamps the id with other parameters, and the merge keeps those of the lower stamp.
func TestSaleCallGetsNoConflictBeforeItsStampIsFinal(t *testing.T) {
	scenario := newCheckout(t, 90)
	scenario.expectAtShards(protocol.CodeOK, showPool, scenario.cluster.ListShards())
	scenario.Partition(scenario.ListSiteNodes(2))
	scenario.RunFor(2 * time.Second)
	scenario.expectPendingSites(scenario.makeSiteSaleCall(protocol.OperationOpenPool, "incident", 0), 2)
	scenario.RunFor(2 * time.Second)
	open, closing := scenario.makeSiteSaleCall(protocol.OperationOpenPool, "incident", 2), scenario.makeSiteSaleCall(protocol.OperationClosePool, "incident", 2)
	scenario.expectPendingSites(closing, 0, 1)
	repeat := scenario.submitOnce(scenario.GetLeader(open.Query.Shard), open)
	scenario.require(repeat.Response.Code.IsRetryable() && repeat.Response.Report == nil, "%v, expected a retryable code without pending sites", repeat)
	scenario.Heal()
	scenario.expectCode(protocol.CodeOK, 2, open)
	scenario.expectCode(protocol.CodeIDConflict, 2, closing)
}
