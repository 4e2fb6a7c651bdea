package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestNewLeaderWithFastWallClockExpiresNoHold(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 1)
	id := scenario.MakeID(0)
	scenario.expectCode(protocol.CodeOK, 0, makeHold(id, 1, time.Minute))
	for _, node := range scenario.ListSiteNodes(0) {
		scenario.SetWallOffset(node, time.Hour)
	}
	scenario.Kill(scenario.GetLeader(scenario.getHome(id)))
	scenario.RunFor(2 * time.Second)
	scenario.expectUnits(1, 1)
}

// A hold, a cart and an extended hold are due together. The limits of their lateness are those of spec/expiry.md.
func TestHoldsKeepTheirTTLAcrossFailoversRestartsAndClockJumps(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		const ttl, downtime = 30 * time.Second, 2 * time.Second
		const failoverCount, heartbeatInterval = 4, 100 * time.Millisecond
		hasJumps, hasOutage, maxLateness := seed&1 != 0, seed&2 != 0, failoverCount*heartbeatInterval+10*time.Millisecond
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3}}, 100)
		scenario.createPoolAt(0, "parking", 100)
		home, nodes := scenario.GetCluster().GetOrigin(showPool), scenario.ListSiteNodes(0)
		extendedID := scenario.expectCode(protocol.CodeOK, 0, makeHold(scenario.MakeHomedID(home), 1, time.Second)).Request.ID
		earliestDueAt := scenario.GetTime() + ttl
		scenario.expectCode(protocol.CodeOK, 0, makeExtension(extendedID, "extension", ttl))
		scenario.expectCode(protocol.CodeOK, 0, makeHold(scenario.MakeHomedID(home), 1, ttl))
		latestDueAt := scenario.expectCode(protocol.CodeOK, 0, makeCart(scenario.MakeHomedID(home), ttl, 1, showPool, "parking")).End + ttl
		for index := range failoverCount {
			stopped := nodes[scenario.GetLeader(home).GetIndex():][:1]
			if hasOutage && index == 2 {
				stopped, maxLateness = nodes, maxLateness+downtime+2*time.Second
			}
			for _, node := range stopped {
				scenario.Kill(node)
			}
			scenario.RunFor(downtime)
			for _, node := range stopped {
				scenario.Start(node)
			}
			for _, node := range nodes {
				if hasJumps {
					scenario.SetWallOffset(node, drawUniform(scenario.GetRandom(), -time.Hour, time.Hour))
				}
			}
			scenario.RunFor(3 * time.Second)
		}
		if hasJumps {
			maxLateness += 500 * time.Millisecond
		}
		scenario.RunFor(earliestDueAt - scenario.GetTime())
		scenario.expectUnits(3, 3)
		scenario.WaitUntil("the holds have expired", latestDueAt+maxLateness-scenario.GetTime(), func() bool { return scenario.GetTotals(showPool).Held == 0 })
		t.Logf("hasJumps=%t hasOutage=%t lateness=%v", hasJumps, hasOutage, scenario.GetTime()-latestDueAt)
	})
}
