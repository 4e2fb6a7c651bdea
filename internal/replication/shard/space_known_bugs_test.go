package shard

import (
	"fmt"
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

// The grant reserve is at most a tenth of the disk, whatever the holds need. See docs/storage.md#low-disk-space.
func TestKnownBugGrantsUseTheDiskReserveOfHolds(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "refuses completions", func(t *testing.T) {
		const sizeBytes, rowBytes = 12 << 20, 16 << 10
		s := startSiteOnVolumes(t, sizeBytes)
		holdCount := 0
		for ; s.getSpaceLevel() == protocol.SpaceSufficient; holdCount++ {
			s.writeToFirstShard(func(l *Leadership) {
				l.PutRow(fmt.Sprint("hold-", holdCount), make([]byte, rowBytes))
				l.PutRecord(fmt.Sprint("hold-", holdCount), make([]byte, 2*rowBytes))
			})
		}
		for index := 0; s.getSpaceLevel() < protocol.SpaceRefusesGrants; index++ {
			s.writeToFirstShard(func(l *Leadership) { l.PutRecord(fmt.Sprint("grant-", index), make([]byte, rowBytes)) })
		}
		for index := range holdCount {
			if s.getSpaceLevel() >= protocol.SpaceRefusesCompletions {
				t.Fatalf("the shard refuses completions after confirmCount=%d of holdCount=%d", index, holdCount)
			}
			s.writeToFirstShard(func(l *Leadership) {
				l.DeleteRow(fmt.Sprint("hold-", index))
				l.PutRecord(fmt.Sprint("hold-", index), make([]byte, 2*rowBytes))
			})
		}
	})
}
