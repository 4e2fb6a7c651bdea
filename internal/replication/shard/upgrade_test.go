package shard

import (
	"io/fs"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/wal"
	"github.com/escrowd/escrowd/internal/testing/longtest"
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

// Each release wrote the disks of a testSite with three spares, up to a power loss. All nodes stop when one reaches a given
// change to its disk, from the first start up to the end of the first compactions.
func TestReleasedFormatsSurviveACrashDuringTheirConversion(t *testing.T) {
	released := openArchive(t, "testdata/released-sites.zip")
	for name, archive := range map[string]fs.FS{"two-voters": openFormat1Archive(t), "format-2": released, "format-3": released, "format-5": released} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for mutationCount, isConverted := 0, false; !isConverted; mutationCount += longtest.SelectSweep(3*mutationCount+5, 1) {
				for _, stopNode := range []func(*testNode){(*testNode).kill, (*testNode).crash} {
					t.Logf("mutationCount=%d", mutationCount)
					s := newTestSite(t, uint64(mutationCount), newTestCluster(3, 3, 3))
					s.nodes[0].requireNoError(s.loadArchive(archive, name))
					s.tuning.RecordSegmentBytes, s.tuning.CheckpointBytes, s.writeInterval = 10_000, 256<<10, 100*time.Millisecond
					isConverted = s.convertUntilHalted(mutationCount)
					for _, node := range s.nodes {
						stopNode(node)
						node.mayFail = false
					}
					s.startAll()
					s.requireSteadyState(15 * time.Second) // It looks up every acknowledged write.
					if count := s.sumCounter(func(counters Counters) uint64 { return counters.Rebuilds }); count > 0 {
						t.Fatalf("rebuildCount=%d, expected no file to count as damaged", count)
					}
				}
			}
		})
	}
}

// convertUntilHalted reports whether every initial node has compacted a record log within mutationCount.
func (s *testSite) convertUntilHalted(mutationCount int) (isConverted bool) {
	for _, node := range s.nodes {
		node.mayFail, node.isKilledOnFailure = true, true
		node.fs.HaltAfter(mutationCount)
		node.start()
	}
	s.waitUntil(time.Minute, "the conversion ends", func() bool {
		if s.model.getShard(0).deleted == 0 && s.findLeader(0) != nil {
			s.deleteWrites()
		}
		isRunning := group.CountMatches(s.nodes, func(node *testNode) bool { return node.manager != nil }) == len(s.nodes)
		isConverted = isRunning && group.CountMatches(s.nodes[:3], func(node *testNode) bool { return node.manager.GetCounters().Compactions > 0 }) == 3
		return isConverted || !isRunning
	})
	return isConverted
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
	if _, _, err := wal.Open(copied, &disk.QueueExecutor{}, wal.Options{}, func(_ uint64, data []byte) error {
		version = max(version, data[0])
		return nil
	}); err != nil {
		s.t.Fatal(err)
	}
	return version
}
