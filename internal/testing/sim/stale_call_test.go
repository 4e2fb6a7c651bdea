package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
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
