package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-ready-before-bootstrap.md.
func TestKnownBugNodesAreReadyDuringAnUnfinishedBootstrap(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "although no shard serves", func(t *testing.T) {
		scenario := &scenario{New(Config{ShardCounts: []int{3, 5, 3}}), t}
		scenario.Kill(scenario.ListSiteNodes(1)[4])
		nodes := scenario.ListSiteNodes(0)
		scenario.countUnreadyChecks(15*time.Second, nodes...)
		scenario.require(scenario.countUnreadyChecks(time.Second, nodes...) == len(nodes), "a node is ready, although no shard serves")
	})
}
