package shard

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// Peers of an older build reject the node, so its operator must be able to return it to that build.
func TestOlderDirectoryIsConvertedOnlyAfterAPeerResponds(t *testing.T) {
	s := newTestSite(t, 2, newTestCluster(3, 3, 3))
	if err := s.loadArchive(openFormat1Archive(t), "two-voters"); err != nil {
		t.Fatal(err)
	}
	s.nodes[0].start()
	s.nodes[0].manager.config.Tuning.CheckpointBytes, s.nodes[0].manager.log.checkpointOffset = 1, -1<<30 // As after a long WAL.
	s.runFor(5 * time.Second)
	if version := s.findNewestDiskVersion(s.nodes[0]); version != 1 {
		t.Errorf("diskVersion=%d without a peer, expected 1", version)
	}
	s.startAll()
	s.requireSteadyState(15 * time.Second)
	if version := s.findNewestDiskVersion(s.nodes[0]); version != diskVersion {
		t.Errorf("diskVersion=%d beside peers, expected %d", version, diskVersion)
	}
}

func (s *testSite) findNewestDiskVersion(node *testNode) (version byte) {
	copied := node.fs.Clone()
	for _, r := range node.manager.replicas {
		data, err := storage.ReadAtomicFile(copied, getCheckpointName(r.shard))
		if err != nil {
			s.t.Fatal(err)
		}
		version = max(version, data[0])
	}
	if _, _, err := storage.OpenWAL(copied, &disk.QueueExecutor{}, storage.WALOptions{}, func(_ uint64, data []byte) error {
		version = max(version, data[0])
		return nil
	}); err != nil {
		s.t.Fatal(err)
	}
	return version
}
