package sim

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// changeFollower holds what the pages of one shard have said.
type changeFollower struct {
	shard         topology.ShardID
	position      protocol.ChangePosition
	pools         map[string]protocol.PoolFigures
	hasRecentTerm bool
}

func (scenario *scenario) readChanges(follower *changeFollower) (rowCount int) {
	for hasMore := true; hasMore; {
		request := protocol.Request{Operation: protocol.OperationReadChanges, Query: &protocol.Query{Shard: follower.shard, Since: new(follower.position)}}
		page := scenario.expectCode(protocol.CodeOK, follower.shard.GetSiteIndex(), request).Response.Report.Changes
		if page.Next.Epoch != follower.position.Epoch {
			follower.pools = map[string]protocol.PoolFigures{}
		}
		pools, err := page.ListPools()
		scenario.require(err == nil, "got err=%v", err)
		for _, figures := range pools {
			follower.pools[figures.Pool] = figures
		}
		scenario.require(len(pools) <= 1000, "a page has rowCount=%d", len(pools))
		follower.position, follower.hasRecentTerm, hasMore, rowCount = page.Next, page.HasRecentTerm, page.HasMore, rowCount+len(pools)
	}
	return rowCount
}

// requireSettledFigures lets the cluster become idle, and compares the follower with a direct read of pools.
func (scenario *scenario) requireSettledFigures(follower *changeFollower, pools []string) {
	scenario.t.Helper()
	scenario.readChanges(follower)
	scenario.RunFor(30 * time.Second)
	scenario.readChanges(follower)
	request := protocol.Request{Operation: protocol.OperationReadPools, Query: &protocol.Query{Shard: follower.shard, Pools: pools}}
	for _, counters := range scenario.expectCode(protocol.CodeOK, follower.shard.GetSiteIndex(), request).Response.Report.Pools {
		counters.AttemptRate = 0
		expected := protocol.MakePoolFigures(&counters, scenario.cluster.GetOrigin(counters.Pool) == follower.shard)
		scenario.require(reflect.DeepEqual(follower.pools[counters.Pool], expected), "figures=%+v, expected %+v", follower.pools[counters.Pool], expected)
	}
	scenario.RunFor(time.Second)
	scenario.require(scenario.readChanges(follower) == 0 && !follower.hasRecentTerm, "an idle shard sent changes, or hasRecentTerm=%t", follower.hasRecentTerm)
}

func TestChangesFollowEveryKindOfCall(t *testing.T) {
	scenario := newCheckout(t, 60_000)
	member := scenario.selectRemoteMember()
	follower, pools, siteIndex := &changeFollower{shard: member}, []string{showPool, scheduledPool}, member.GetSiteIndex()
	scenario.requireSettledFigures(follower, pools)
	scenario.expectAdjustment(protocol.CodeOK, member, -50_000)
	scenario.readChanges(follower)
	scenario.require(follower.pools[showPool].Flags&protocol.PoolHasRecentCredit != 0, "figures=%+v lack a recent credit", follower.pools[showPool])
	scenario.createScheduledPool(9000, time.Second)
	for _, request := range []protocol.Request{
		{Operation: protocol.OperationGrant, ID: scenario.MakeShardID(member), Pool: scheduledPool, Quantity: 2, TTLMillis: 5000},
		scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", siteIndex),
		{Operation: protocol.OperationDeletePool, Pool: scheduledPool, Query: &protocol.Query{Force: true}},
	} {
		scenario.requireSettledFigures(follower, pools)
		scenario.expectCode(protocol.CodeOK, siteIndex, request)
	}
	scenario.requireSettledFigures(follower, pools)
	scenario.Crash(scenario.GetLeader(member))
	scenario.require(scenario.readChanges(follower) == len(pools) && follower.hasRecentTerm, "a new term sent pools=%+v with hasRecentTerm=%t", follower.pools, follower.hasRecentTerm)
	scenario.requireSettledFigures(follower, pools)
}

// The first follower starts while creations are uncommitted. The second needs several pages for its snapshot.
func TestSnapshotsAndChangesHaveEveryPool(t *testing.T) {
	scenario := newCheckout(t, 10)
	origin := scenario.cluster.GetOrigin(showPool)
	var pools []string
	var creations []*Call
	for index := 0; len(pools) < 1100; index++ {
		if pool := fmt.Sprint("pool-", index); scenario.cluster.GetOrigin(pool) == origin {
			pools = append(pools, pool)
			creations = append(creations, scenario.SubmitUntilFinal(origin.GetSiteIndex(), protocol.Request{Operation: protocol.OperationCreatePool, Pool: pool}, nil))
		}
	}
	for range 2 {
		follower := &changeFollower{shard: origin}
		scenario.readChanges(follower)
		scenario.WaitForResponses(creations...)
		scenario.requireSettledFigures(follower, pools)
		scenario.require(len(follower.pools) == len(pools)+1, "poolCount=%d, expected %d", len(follower.pools), len(pools)+1)
	}
}

// Each reading follows a grant, until the sales end. The rate must then still decay.
func TestPoolThatKeepsChangingIsNotSentForItsDecay(t *testing.T) {
	scenario := newCheckout(t, 60_000)
	follower := &changeFollower{shard: scenario.cluster.GetOrigin(showPool)}
	scenario.requireSettledFigures(follower, []string{showPool})
	for range 10 {
		scenario.expectCode(protocol.CodeOK, follower.shard.GetSiteIndex(), protocol.Request{
			Operation: protocol.OperationGrant, ID: scenario.MakeShardID(follower.shard), Pool: showPool, Quantity: 1,
		})
		scenario.RunFor(400 * time.Millisecond)
		scenario.readChanges(follower)
		scenario.RunFor(300 * time.Millisecond)
		scenario.require(scenario.readChanges(follower) == 0, "figures=%+v were sent again within a second", follower.pools[showPool])
	}
	rate := follower.pools[showPool].AttemptRate
	scenario.RunFor(time.Second)
	scenario.require(scenario.readChanges(follower) == 1 && follower.pools[showPool].AttemptRate < rate, "figures=%+v after rate=%v", follower.pools[showPool], rate)
}

// pollNode polls the shard through one node, and passes each page to handlePage with the time of its reading.
func (scenario *scenario) pollNode(node topology.NodeID, follower *changeFollower, duration time.Duration, handlePage func(readAt time.Duration)) {
	for end := scenario.GetTime() + duration; scenario.GetTime() < end; scenario.RunFor(17 * time.Millisecond) {
		request := protocol.Request{Operation: protocol.OperationReadChanges, Query: &protocol.Query{Shard: follower.shard, Since: new(follower.position)}}
		scenario.Submit(node, request, func(call *Call) {
			if call.Response.Code == protocol.CodeOK {
				handlePage(call.Start - time.Duration(call.Response.Report.Changes.Sites[0].AgeMillis)*time.Millisecond)
			}
		})
	}
}

func TestPollsOfAnIdleShardWriteNothing(t *testing.T) {
	scenario := newCheckout(t, 10)
	follower := &changeFollower{shard: scenario.selectRemoteMember()}
	scenario.requireSettledFigures(follower, []string{showPool})
	leader, pageCount := scenario.GetLeader(follower.shard), 0
	previousCount := scenario.GetStatus(leader).Counters.Fsyncs
	scenario.pollNode(leader, follower, 2*time.Second, func(readAt time.Duration) {
		pageCount++
		scenario.require(scenario.GetTime()-readAt < 230*time.Millisecond, "a page has age=%v", scenario.GetTime()-readAt)
	})
	flushCount := scenario.GetStatus(leader).Counters.Fsyncs - previousCount
	scenario.require(pageCount > 100 && flushCount == 0, "pageCount=%d took flushCount=%d, expected none", pageCount, flushCount)
}

func TestDeposedLeaderRenewsNoAge(t *testing.T) {
	scenario := newCheckout(t, 10)
	follower := &changeFollower{shard: scenario.selectRemoteMember()}
	scenario.requireSettledFigures(follower, []string{showPool})
	leader, cutAt, pageCount := scenario.GetLeader(follower.shard), scenario.GetTime(), 0
	scenario.Partition([]topology.NodeID{leader})
	scenario.pollNode(leader, follower, 2*time.Second, func(readAt time.Duration) {
		pageCount++
		scenario.require(readAt <= cutAt, "a page has readAt=%v, after cutAt=%v", readAt, cutAt)
	})
	scenario.require(pageCount > 0, "no page used the heartbeats from before the cut")
}
