package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// requireRefusalsOnIdleRoutes sends requests for a sold-out pool from one site to the shards of all. The first ones wait for leases.
func requireRefusalsOnIdleRoutes(t *testing.T, seed uint64, minRoundTrip, maxRoundTrip time.Duration) {
	requireRefusalsAfterIdleTime(newSoldOutScenario(t, seed, minRoundTrip, maxRoundTrip))
}

func newSoldOutScenario(t *testing.T, seed uint64, minRoundTrip, maxRoundTrip time.Duration) *scenario {
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}, MinRoundTrip: minRoundTrip, MaxRoundTrip: maxRoundTrip}, 1)
	scenario.grantAll(scenario.GetCluster().GetOrigin(showPool), 1)
	return scenario
}

func requireRefusalsAfterIdleTime(scenario *scenario) {
	scenario.RunFor(idleTime)
	for _, call := range scenario.runArrivals(200*time.Millisecond, 30*time.Second, func() *Call {
		return scenario.Submit(0, makeGrant(scenario.MakeBareID(), 1), nil)
	}) {
		scenario.require(call.Response.Code == protocol.CodeSoldOut, "%v, expected sold_out", call)
	}
}

func TestShardThatReportsParkedCallsIsReachable(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		requireRefusalsOnIdleRoutes(t, seed, 530*time.Millisecond, 800*time.Millisecond)
	})
}

func TestHealthyShardIsReachableOnSlowLinks(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		roundTrip := 900*time.Millisecond + time.Duration(seed%3)*150*time.Millisecond
		requireRefusalsOnIdleRoutes(t, seed, roundTrip, roundTrip)
	})
}

func TestFirstCallsOfARestartedNodeSucceedOnSlowLinks(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		scenario := newSoldOutScenario(t, seed, 900*time.Millisecond, 900*time.Millisecond)
		scenario.Kill(0)
		scenario.Start(0)
		requireRefusalsAfterIdleTime(scenario)
	})
}

// Such releases give way to waiting buyers, but not for ever.
func TestReleasesIntoSoldOutPoolEndOnSlowLinks(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		const maxWait = 10 * time.Second
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}, MinRoundTrip: 400 * time.Millisecond, MaxRoundTrip: 900 * time.Millisecond}, 30)
		var releases []*Call
		scenario.runArrivals(50*time.Millisecond, 3*maxWait, func() *Call {
			id := scenario.MakeBareID()
			return scenario.submitAtHome(makeGrant(id, 1+scenario.random.Int64N(4)), func(grant *Call) {
				if grant.Response.Code == protocol.CodeOK {
					scenario.Schedule(drawUniform(scenario.random, 0, 4*time.Second), func() {
						releases = append(releases, scenario.SubmitUntilFinal(scenario.getHome(id).GetSiteIndex(), makeRelease(id, "", 0), nil))
					})
				}
			})
		})
		scenario.RunFor(2 * maxWait)
		wait := getWaitQuantile(releases, 1)
		t.Logf("releaseCount=%d longestWait=%v", len(releases), wait)
		scenario.require(wait <= maxWait, "a release had wait=%v, expected at most %v", wait, maxWait)
		scenario.expectUnits(0, 0)
	})
}
