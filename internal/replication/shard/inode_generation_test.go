package shard

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

// generationFS has no birth times. Its inodes' generations are the birth times of timedFS.
type generationFS struct{ timedFS }

func (fs generationFS) GetFileTimes(name string) (disk.FileTimes, error) {
	times, err := fs.timedFS.GetFileTimes(name)
	return disk.FileTimes{Generation: uint64(times.Birth)}, err
}

func startSiteWithoutBirthTimes(t *testing.T) *testSite {
	s := newTestSite(t, 1, newTestCluster(3, 0, 3))
	for _, node := range s.nodes {
		node.births, node.hasOnlyGenerations = map[string]int64{}, true
	}
	s.startAll()
	s.runFor(2 * time.Second)
	s.requireSteadyState(0)
	return s
}

func TestRestoreWithoutBirthTimesIsMarked(t *testing.T) {
	for tool, prefix := range map[string]string{"cp": "", "in place": restoreMarkerName, "rsync without the canaries": "wal-"} {
		t.Run(tool, func(t *testing.T) {
			s := startSiteWithoutBirthTimes(t)
			node := s.nodes[0]
			backup := node.fs.Clone()
			s.runFor(time.Second)
			node.crash()
			node.restoreFiles(backup, prefix)
			requireCopyMarkAtStart(t, node)
		})
	}
}

// A kernel's upgrade or a seccomp filter can change whether a process sees birth times.
func TestPowerLossWithoutBirthTimesNeedsNoVouch(t *testing.T) {
	s := startSiteWithoutBirthTimes(t)
	for _, hasOnlyGenerations := range []bool{true, false, true} {
		for _, node := range s.nodes {
			node.crash()
			node.hasOnlyGenerations = hasOnlyGenerations
		}
		s.startAll()
		s.requireSteadyState(3 * time.Second)
	}
}
