package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Each call is sent once. The network duplicates and reorders its copies across the opening, beside calls for an open pool.
func TestDelayedCopyOfACallThatGotPoolClosedHasNoEffect(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 10_000)
		scenario.createScheduledPool(10_000, 2*time.Second)
		router, pools := scenario.ListSiteNodes(1)[0], []string{scheduledPool, showPool}
		scenario.AddLinkFault(LinkFault{From: scenario.ListSiteNodes(1), To: scenario.ListSiteNodes(0), DuplicateProbability: 1, MaxDelay: 3 * time.Second})
		scenario.AddLinkFault(LinkFault{From: scenario.ListSiteNodes(1), To: scenario.ListSiteNodes(0), DelayProbability: 0.2, MaxDelay: 50 * time.Millisecond})
		calls := scenario.runArrivals(10*time.Millisecond, 2500*time.Millisecond, func() *Call {
			return scenario.Submit(router, makePoolGrant(scenario.MakeID(0), pools[scenario.GetRandom().IntN(2)], 1), nil)
		})
		scenario.RunFor(3 * time.Second)
		refused, granted := selectCalls(calls, protocol.CodePoolClosed), selectCalls(calls, protocol.CodeOK)
		scenario.require(len(refused) > 0 && len(refused)+len(granted) == len(calls), "refusedCount=%d and grantedCount=%d of callCount=%d", len(refused), len(granted), len(calls))
		for _, call := range refused {
			scenario.expectCode(protocol.CodeGrantNotFound, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: call.Request.ID})
		}
		scenario.finish()
	})
}

// The first attempts get a retryable response, and reach the shard after their retries at another node have got CodePoolClosed.
func TestAbandonedAttemptHasNoEffectAfterItsRetryGotPoolClosed(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 10_000)
		home, router := topology.MakeShardID(0, 0), scenario.ListSiteNodes(1)[0]
		opensAt := scenario.createScheduledPool(10_000, 6*time.Second)
		holdID := scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeShardID(home), 1)).Request.ID
		requests := []protocol.Request{
			makePoolGrant(scenario.MakeShardID(home), scheduledPool, 1),
			makeChoice(scenario.MakeShardID(home), 1, 1, scheduledPool),
			{Operation: protocol.OperationAmend, ID: holdID, ReleaseID: "extra", Pool: scheduledPool, Cart: &protocol.Cart{Items: []protocol.Item{{Pool: scheduledPool, Quantity: 1}}}},
		}
		removeFault := scenario.AddLinkFault(LinkFault{From: []topology.NodeID{router}, To: scenario.ListSiteNodes(0), DelayProbability: 1, MaxDelay: time.Hour})
		var attempts []*Call
		for _, request := range requests {
			attempts = append(attempts, scenario.Submit(router, request, nil))
		}
		scenario.WaitForResponses(attempts...)
		removeFault()
		for index, request := range requests {
			scenario.require(attempts[index].Response.Code.IsRetryable(), "%v, expected a retryable response", attempts[index])
			scenario.expectCode(protocol.CodePoolClosed, 0, request)
		}
		if seed%2 == 1 { // The same node then leads in a new term.
			leader := scenario.GetLeader(home)
			scenario.Kill(leader)
			scenario.Start(leader)
		}
		scenario.RunFor(opensAt + 20*time.Second - scenario.GetTime())
		scenario.Heal()
		scenario.RunFor(time.Second)
		allocated := scenario.GetTotals(scheduledPool).Allocated
		scenario.require(allocated == 0, "allocated=%d although every attempt was refused or abandoned", allocated)
		for _, request := range requests {
			call := scenario.submitOnce(router, request)
			scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected a grant after the opening", call)
		}
		scenario.finish()
	})
}
