package shard

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// volumeFS is on a volume with an id.
type volumeFS struct {
	disk.FS
	id disk.VolumeID
}

func (fs volumeFS) GetVolumeID() disk.VolumeID { return fs.id }

func startSiteWithVolumeIDs(t *testing.T, hasBirthTimes bool) *testSite {
	s := newTestSite(t, 1, newTestCluster(3, 0, 3))
	for _, node := range s.nodes {
		if node.volumeID = (disk.VolumeID{Scheme: 1, Digest: 1}); hasBirthTimes {
			node.births = map[string]int64{}
		}
	}
	s.startAll()
	s.runFor(2 * time.Second)
	s.requireSteadyState(0)
	return s
}

func TestSiteOnSnapshotsInNewVolumesElectsNoLeader(t *testing.T) {
	for _, hasBirthTimes := range []bool{true, false} {
		s := startSiteWithVolumeIDs(t, hasBirthTimes)
		var disks []*disk.MemoryFS
		var births []map[string]int64
		for _, node := range s.nodes {
			disks, births = append(disks, node.fs.Clone()), append(births, maps.Clone(node.births))
		}
		exchangeVolumes := func(digest uint64) {
			for index, node := range s.nodes {
				node.crash()
				node.fs, disks[index], node.births, births[index] = disks[index], node.fs, births[index], node.births
				node.volumeID.Digest = digest
			}
		}
		s.runFor(time.Second)
		exchangeVolumes(2)
		s.startAll()
		s.requireNoLeader(2 * time.Second)
		for _, node := range s.nodes {
			node.crash()
		}
		s.startAll()
		s.requireNoLeader(2 * time.Second)
		if problem := s.nodes[0].manager.GetStatus()[0].Problem; !strings.Contains(problem, "the disk of fra-1 is a copy") {
			t.Errorf("hasBirthTimes=%t: problem=%q does not name the copy", hasBirthTimes, problem)
		}
		exchangeVolumes(1)
		s.startAll()
		s.requireSteadyState(3 * time.Second)
	}
}

func TestPowerLossOnCurrentVolumesNeedsNoVouch(t *testing.T) {
	for _, hasBirthTimes := range []bool{true, false} {
		s := startSiteWithVolumeIDs(t, hasBirthTimes)
		cutPower := func(editNode func(*testNode), nodes ...*testNode) {
			for _, node := range nodes {
				node.crash()
				editNode(node)
			}
			s.startAll()
			s.runFor(2 * time.Second)
			s.requireSteadyState(time.Second)
		}
		for _, node := range s.nodes {
			cutPower(func(node *testNode) { node.volumeID.Digest++ }, node)
		}
		for _, id := range []disk.VolumeID{s.nodes[0].volumeID, {}, {Scheme: 1, Digest: 7}, {Scheme: 2, Digest: 8}} {
			cutPower(func(node *testNode) { node.volumeID = id }, s.nodes...)
		}
		cutPower(func(node *testNode) { // An earlier release has written the file without the id.
			data, err := storage.ReadAtomicFile(node.fs, originFileName)
			node.requireNoError(err)
			node.requireNoError(storage.WriteAtomicFile(node.fs, originFileName, data[:16]))
		}, s.nodes...)
	}
}
