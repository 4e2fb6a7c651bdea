package shard

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-deletion-on-low-disk.md.
func TestKnownBugDeletionFreesNothingWithoutSpaceForACheckpoint(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "while waiting until no compaction is pending", func(t *testing.T) {
		s := startSiteOnVolumes(t, 100<<20)
		s.putLargeRows(1 << 20)
		for _, node := range s.nodes {
			node.setAvailableBytes(100 << 10)
		}
		s.deleteWrites()
		s.waitForCompactions()
	})
}

// A compaction keeps the offsets, so nothing lowers the log's length. See journal/bug-format-limits-stop-nodes.md.
func TestKnownBugShardAtTheEndOfItsRecordOffsetsRefusesGrants(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "refuses grants", func(t *testing.T) {
		r := startSiteOnVolumes(t, 100<<20).findLeader(0).manager.findReplica(0)
		r.state.recordLength = recordlog.MaxLength - 15<<30
		if level := r.leadership.GetSpaceLevel(); level >= protocol.SpaceRefusesGrants {
			t.Errorf("a shard with free disk space refuses grants: level=%d at recordLength=%d", level, r.state.recordLength)
		}
	})
}
