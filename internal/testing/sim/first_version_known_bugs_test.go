package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// The stopped node may start with the previous release. See journal/bug-first-bootstrap-with-mixed-releases.md.
func TestKnownBugLargeClusterSelectsItsVersionBeforeEveryNodeHasStarted(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "before the first start of", func(t *testing.T) {
		simulator, stopped := New(Config{ShardCounts: []int{3, 10}}), topology.MakeNodeID(1, 6)
		simulator.Kill(stopped)
		simulator.RunFor(10 * time.Second)
		if version := simulator.nodes[0].process.engine.GetClusterVersion(); version > protocol.SupportedVersions.Min {
			t.Errorf("version=%d was selected before the first start of node=%s", version, formatID(stopped))
		}
	})
}
