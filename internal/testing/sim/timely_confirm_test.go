package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// confirmDuringPause pauses the hold's leader, and the next extraCount nodes of its site, from 100 ms before the expiry.
func confirmDuringPause(t *testing.T, seed uint64, siteIndex, extraCount int) {
	const ttl = 2 * time.Second
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 1000)
	home := topology.MakeShardID(0, 0)
	id := scenario.MakeShardID(home)
	scenario.expectCode(protocol.CodeOK, 0, makeHold(id, 1, ttl))
	scenario.RunFor(ttl - 100*time.Millisecond)
	leaderIndex := scenario.GetLeader(home).GetIndex()
	for offset := range 1 + extraCount {
		scenario.Pause(topology.MakeNodeID(0, (leaderIndex+offset)%3))
	}
	confirm := protocol.Request{Operation: protocol.OperationConfirm, ID: id}
	scenario.Submit(topology.MakeNodeID(siteIndex, (leaderIndex+2)%3), confirm, nil)
	scenario.RunFor(2 * time.Second)
	scenario.Heal()
	scenario.expectCode(protocol.CodeOK, siteIndex, confirm)
	scenario.finish()
}

func TestTimelyConfirmSurvivesAFailover(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) { confirmDuringPause(t, seed, int(seed%2), 0) })
}

// The repeat of a timely call succeeds however long the outage and its caller's backoff are. A late call is refused at any time.
func TestOnlyTimelyCompletionsSurviveALostQuorum(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, seed uint64) {
		const ttl = 2 * time.Second
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 1000)
		home, random := topology.MakeShardID(0, 0), scenario.GetRandom()
		timely := protocol.Request{Operation: protocol.OperationConfirm, ID: scenario.MakeShardID(home)}
		if drawBool(random, 0.5) {
			timely.Operation, timely.ReleaseID, timely.TTLMillis = protocol.OperationExtend, "payment", 20_000
		}
		late := timely
		late.ID = scenario.MakeShardID(home)
		scenario.expectCode(protocol.CodeOK, 0, makeHold(late.ID, 1, ttl))
		scenario.expectCode(protocol.CodeOK, 0, makeHold(timely.ID, 1, ttl))
		scenario.RunFor(ttl - 100*time.Millisecond)
		leaderIndex, firstOffset := scenario.GetLeader(home).GetIndex(), int(seed/2%3)
		for offset := range 2 {
			scenario.Pause(topology.MakeNodeID(0, (leaderIndex+firstOffset+offset)%3))
		}
		router := topology.MakeNodeID(int(seed%2), (leaderIndex+firstOffset+2)%3)
		scenario.Submit(router, timely, nil)
		scenario.RunFor(drawElement(random, []time.Duration{2, 5, 12}) * time.Second)
		scenario.Heal()
		lateCall := scenario.SubmitUntilFinal(0, late, nil)
		scenario.RunFor(drawElement(random, []time.Duration{0, 3 * time.Second}))
		scenario.expectCode(protocol.CodeOK, 0, timely)
		scenario.WaitForResponses(lateCall)
		scenario.require(lateCall.Response.Code == protocol.CodeExpired, "%v, expected expired", lateCall)
		scenario.expectCode(protocol.CodeOK, 0, makeRelease(timely.ID, "", 0))
		scenario.finish()
	})
}

// The only router that has the timely confirm is paused too. See journal/bug-confirm-during-failover.md.
func TestKnownBugTimelyConfirmAtAPausedNodeIsLate(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "-> expired", func(t *testing.T) { confirmDuringPause(t, 0, 0, 2) })
}

// The router receives the confirm about 50 ms before the expiry, and needs 150 ms to forward it.
func TestKnownBugConfirmThatIsBeingForwardedIsLate(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "-> expired", func(t *testing.T) {
		scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, MinRoundTrip: 300 * time.Millisecond, MaxRoundTrip: 300 * time.Millisecond}, 1000)
		home, router := topology.MakeShardID(0, 0), topology.MakeNodeID(1, 0)
		confirm := protocol.Request{Operation: protocol.OperationConfirm, ID: scenario.MakeShardID(home)}
		scenario.expectCode(protocol.CodeOK, 0, makeHold(confirm.ID, 1, 3*time.Second))
		scenario.RunFor(2950 * time.Millisecond)
		scenario.expectSuccess(router, confirm)
	})
}

// The partial release waits for the stopped origin until after the hold's expiry. On seeds from 8, the hold's leader fails meanwhile.
func TestTimelyCompletionOutlastsAWaitingRelease(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, seed uint64) {
		const ttl = 12 * time.Second
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{7}}, 4)
		origin := scenario.GetCluster().GetOrigin(showPool)
		home := topology.MakeShardID(0, (origin.GetIndex()+3)%7)
		completion, expectedState := protocol.Request{Operation: protocol.OperationConfirm, ID: scenario.MakeHomedID(home)}, protocol.StateConfirmed
		if seed%2 == 1 {
			completion.Operation, completion.ReleaseID, completion.TTLMillis = protocol.OperationExtend, "payment", time.Hour.Milliseconds()
			expectedState = protocol.StateHeld
		}
		dueAt := scenario.expectCode(protocol.CodeOK, 0, makeHold(completion.ID, 4, ttl)).End + ttl
		scenario.expectCode(protocol.CodeSoldOut, 0, makeGrant(scenario.MakeHomedID(home), 1))
		scenario.RunFor(3 * time.Second)
		scenario.stopShard(origin)
		leader := scenario.GetLeader(home)
		router, partialRelease := leader, makeRelease(completion.ID, "refund", 1)
		if seed/2%2 == 1 || seed >= 8 {
			router = topology.MakeNodeID(0, (origin.GetIndex()+2)%7)
		}
		scenario.Submit(router, partialRelease, nil)
		scenario.RunFor(300 * time.Millisecond)
		for isRepeated := true; isRepeated; isRepeated = seed/4%2 == 1 && scenario.GetTime() < dueAt {
			attempt := scenario.submitOnce(router, completion)
			scenario.require(attempt.Response.Code.IsRetryable(), "%v, expected a retryable response", attempt)
		}
		scenario.RunFor(dueAt + 5*time.Second - scenario.GetTime())
		if seed >= 8 {
			scenario.Crash(leader)
			scenario.RunFor(5 * time.Second)
		}
		scenario.Heal()
		scenario.RunFor(5 * time.Second)
		scenario.expectCode(protocol.CodeOK, 0, completion)
		scenario.expectCode(protocol.CodeOK, 0, partialRelease)
		scenario.expectState(completion.ID, expectedState, 3)
		scenario.expectCode(protocol.CodeOK, 0, makeRelease(completion.ID, "", 0))
		scenario.finish()
	})
}

// waitingConfirm is a timely confirm behind an amendment, which waits for the pool's stopped origin.
type waitingConfirm struct {
	*scenario
	request protocol.Request
	home    topology.ShardID
	// router has no replica of home.
	router topology.NodeID
	dueAt  time.Duration
}

func newWaitingConfirm(t *testing.T, seed uint64, isSentToLeader bool) *waitingConfirm {
	const ttl = 20 * time.Second
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{7}}, 4)
	origin := scenario.GetCluster().GetOrigin(showPool)
	home, router := topology.MakeShardID(0, (origin.GetIndex()+3)%7), topology.MakeNodeID(0, (origin.GetIndex()+2)%7)
	request := protocol.Request{Operation: protocol.OperationConfirm, ID: scenario.MakeHomedID(home)}
	dueAt := scenario.expectCode(protocol.CodeOK, 0, makeHold(request.ID, 4, ttl)).End + ttl
	scenario.expectCode(protocol.CodeSoldOut, 0, makeGrant(scenario.MakeHomedID(home), 1))
	scenario.RunFor(3 * time.Second)
	scenario.stopShard(origin)
	scenario.Submit(router, makeAmendment(request.ID, "refund", map[string]int64{showPool: -1}), nil)
	scenario.RunFor(300 * time.Millisecond)
	firstRouter := router
	if isSentToLeader {
		firstRouter = scenario.GetLeader(home)
	}
	attempt := scenario.submitOnce(firstRouter, request)
	scenario.require(attempt.Response.Code.IsRetryable(), "%v, expected a retryable response", attempt)
	return &waitingConfirm{scenario: scenario, request: request, home: home, router: router, dueAt: dueAt}
}

// crashLeader restarts the hold's leader at offset from the expiry, while a repeat of the confirm is in progress.
func (confirm *waitingConfirm) crashLeader(offset time.Duration) {
	const repeatAge = 2 * time.Second
	confirm.RunFor(confirm.dueAt + offset - repeatAge - confirm.GetTime())
	confirm.Submit(confirm.router, confirm.request, nil)
	confirm.RunFor(repeatAge)
	leader := confirm.GetLeader(confirm.home)
	confirm.Crash(leader)
	confirm.RunFor(5 * time.Second)
	confirm.Start(leader)
}

func (confirm *waitingConfirm) expectSuccessAfterHeal() {
	confirm.Heal()
	confirm.RunFor(5 * time.Second)
	confirm.expectCode(protocol.CodeOK, 0, confirm.request)
	confirm.finish()
}

// The repeat reaches the new leader before the router's detached first attempt.
func TestRepeatDoesNotReplaceATimelyConfirmAtANewLeader(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		confirm := newWaitingConfirm(t, seed, false)
		if seed%2 == 1 {
			confirm.crashLeader(-8 * time.Second)
		}
		confirm.crashLeader(5 * time.Second)
		confirm.expectSuccessAfterHeal()
	})
}

// The Go client and the proxy send a confirm to the leader. See journal/bug-confirm-behind-release.md.
func TestKnownBugConfirmBehindAReleaseIsLostWithItsNode(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "-> expired", func(t *testing.T) {
		confirm := newWaitingConfirm(t, 0, true)
		confirm.crashLeader(5 * time.Second)
		confirm.expectSuccessAfterHeal()
	})
}

// The confirm reaches the new leader in the grace period of its election. That leader stalls later, while another hold is due.
func TestStallDoesNotMakeAWaitingConfirmLate(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		confirm := newWaitingConfirm(t, seed, false)
		confirm.crashLeader(5 * time.Second)
		confirm.RunFor(30 * time.Second) // The restarted node takes the leadership back.
		hold, leader := makeHold(confirm.MakeHomedID(confirm.home), 1, time.Second), confirm.GetLeader(confirm.home)
		for index := 0; confirm.GetCluster().GetOrigin(hold.Pool) != confirm.home; index++ {
			hold.Pool = fmt.Sprint("other-", index)
		}
		confirm.expectSuccess(leader, protocol.Request{Operation: protocol.OperationCreatePool, Pool: hold.Pool, Quantity: 1, Query: &protocol.Query{}})
		confirm.expectSuccess(leader, hold)
		confirm.RunFor(950 * time.Millisecond)
		confirm.Pause(leader)
		confirm.RunFor(200 * time.Millisecond)
		confirm.Resume(leader)
		confirm.RunFor(time.Second)
		confirm.expectSuccessAfterHeal()
	})
}

// Repeats fill the id's queue at the leader, so the router's next copy of the detached call finds no slot.
func TestFullQueueDoesNotEndAWaitingConfirm(t *testing.T) {
	t.Parallel()
	confirm := newWaitingConfirm(t, 0, false)
	for range 110 {
		for range 10 {
			confirm.Submit(confirm.router, confirm.request, nil)
		}
		confirm.RunFor(10 * time.Millisecond)
	}
	confirm.crashLeader(5 * time.Second)
	confirm.expectSuccessAfterHeal()
}

// A removal and a confirm wait at the shard after their retryable responses, and the deletion of the pool ends their wait.
func TestWaitingCallsLeaveTheIDOfADeletedOrderReserved(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		confirm := newWaitingConfirm(t, seed, seed%2 == 0)
		confirm.cluster.EventRetention = timing.MinEventRetention
		confirm.RunFor(time.Second)
		confirm.Heal()
		for range 200 {
			confirm.Submit(confirm.router, makeDeletion(true), nil)
			confirm.RunFor(10 * time.Millisecond)
		}
		confirm.RunFor(5 * time.Second)
		hold := makeHold(confirm.request.ID, 1, time.Minute)
		hold.Pool = "other"
		confirm.expectSuccess(confirm.router, protocol.Request{Operation: protocol.OperationCreatePool, Pool: hold.Pool, Quantity: 1, Query: &protocol.Query{}})
		confirm.expectCode(protocol.CodeIDConflict, 0, hold)
	})
}

// The router has just resumed from a pause, and has sent no call to the shard since a deletion. It gets no second attempt.
func TestDeletionOfAnotherPoolDoesNotDelayAConfirm(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 1000)
		router, hold := topology.MakeNodeID(1, 0), makeHold(scenario.MakeShardID(topology.MakeShardID(0, 0)), 2, 4*time.Second)
		scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: "old", Quantity: 10})
		scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationDeletePool, Pool: "old", Query: &protocol.Query{Force: true}})
		scenario.expectCode(protocol.CodeOK, 0, hold)
		scenario.RunFor(2 * time.Second)
		scenario.Pause(router)
		scenario.RunFor(1300 * time.Millisecond)
		scenario.Resume(router)
		scenario.RunFor(200 * time.Millisecond)
		call := scenario.submitOnce(router, protocol.Request{Operation: protocol.OperationConfirm, ID: hold.ID})
		scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected CodeOK", call)
	})
}
