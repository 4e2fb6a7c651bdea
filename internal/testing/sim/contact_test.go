package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The only witness was wiped while it was drained. Its stall is documented, so Heal must vouch.
func TestDrainedNodeOfALargeSiteDoesNotCountAsInformed(t *testing.T) {
	t.Parallel()
	const wiped, informed = 9, 3
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 900)
	for range wiped - informed + 1 {
		scenario.AddSpare(0)
	}
	for _, id := range scenario.ListSiteNodes(0)[informed+1:] {
		scenario.Drain(id)
	}
	scenario.Crash(wiped)
	scenario.WipeDisk(wiped)
	scenario.Start(wiped)
	scenario.runHashedGrantsAtInterval(100*time.Millisecond, 5*time.Second)
	for _, id := range scenario.ListSiteNodes(0) {
		scenario.Crash(id)
	}
	scenario.Undrain(wiped)
	scenario.Drain(informed)
	scenario.Heal()
	scenario.RunFor(progressDelay)
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 1))
	scenario.require(scenario.GetStatistics()["event: vouch after healing"] > 0, "the shards resumed without a record or a vouch")
}
