package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// Each node of one site is stopped and started in turn, so every role of the pool changes its leader twice.
func TestLeaderChangesCostNoLeaseTime(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const restartInterval, restartCount = 3 * time.Second, 3
	for name, test := range map[string]struct {
		restartNode                  func(*scenario, topology.NodeID)
		maxGrantWait, maxReleaseWait time.Duration
	}{
		"graceful": {func(scenario *scenario, id topology.NodeID) {
			scenario.StopGracefully(id, func() { scenario.Start(id) })
		}, 500 * time.Millisecond, time.Second},
		"kill": {func(scenario *scenario, id topology.NodeID) {
			scenario.Kill(id)
			scenario.Schedule(time.Second, func() { scenario.Start(id) })
		}, 700 * time.Millisecond, time.Second}, // This includes the election.
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 6, func(t *testing.T, seed uint64) {
				scenario := newScenario(t, makeThreeSiteConfig(seed, 80*time.Millisecond), 100)
				for index := range restartCount {
					scenario.Schedule(time.Duration(index+1)*restartInterval, func() { test.restartNode(scenario, topology.MakeNodeID(int(seed%3), index)) })
				}
				attempts, releases := scenario.runResales(2*time.Millisecond, (restartCount+1)*restartInterval)
				grantWait, releaseWait := getWaitQuantile(attempts, 1), getWaitQuantile(releases, 1)
				t.Logf("grantWait=%v releaseWait=%v", grantWait, releaseWait)
				scenario.require(grantWait <= test.maxGrantWait && releaseWait <= test.maxReleaseWait, "expected at most %v and %v", test.maxGrantWait, test.maxReleaseWait)
				scenario.finish()
			})
		})
	}
}
