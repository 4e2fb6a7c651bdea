package shard

import (
	"archive/zip"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"
	"time"
)

// The archive holds the disks of a testSite with three spares that the released format 1 wrote before a power loss,
// and the shard and number of each acknowledged write.
func TestFormat1SitesOpenWhole(t *testing.T) {
	archive := openFormat1Archive(t)
	for name, layout := range map[string]struct{ drained, stopped []int }{
		"moved":             {drained: []int{0, 1, 2}, stopped: []int{0, 1, 2}},
		"two-voters":        {drained: []int{2}, stopped: []int{2}},
		"four-voters":       {drained: []int{2}},
		"pending-promotion": {drained: []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestSite(t, 2, newTestCluster(3, 3, 3))
			if err := s.loadArchive(archive, name); err != nil {
				t.Fatal(err)
			}
			for index, node := range s.nodes {
				s.setDrained(index, slices.Contains(layout.drained, index))
				if !slices.Contains(layout.stopped, index) {
					node.start()
				}
			}
			for _, shard := range s.cluster.ListShards() {
				s.waitForCommit(2*time.Second, shard)
			}
			s.runFor(2 * time.Second)
			for _, index := range layout.drained {
				s.setDrained(index, false)
			}
			s.startAll()
			s.requireSteadyState(15 * time.Second) // It looks up every acknowledged write.
			if count := s.sumCounter(func(counters Counters) uint64 { return counters.Rebuilds }); count > 0 {
				t.Errorf("rebuildCount=%d, expected no file to count as damaged", count)
			}
		})
	}
}

func (s *testSite) loadArchive(archive fs.FS, name string) error {
	for index, node := range s.nodes {
		paths, _ := fs.Glob(archive, fmt.Sprintf("%s/%d/*", name, index))
		for _, filePath := range paths {
			data, readErr := fs.ReadFile(archive, filePath)
			file, err := node.fs.OpenFile(path.Base(filePath))
			if err != nil {
				return err
			}
			_, err = file.WriteAt(data, 0)
			if err := errors.Join(readErr, err, file.Sync(), file.Close(), node.fs.SyncDirectory()); err != nil {
				return err
			}
		}
	}
	lines, err := fs.ReadFile(archive, name+"/acknowledged.txt")
	for line := range strings.Lines(string(lines)) {
		var shardIndex, number int
		if _, err := fmt.Sscan(line, &shardIndex, &number); err != nil {
			return err
		}
		shard := s.model.getShard(s.cluster.ListShards()[shardIndex])
		shard.acknowledged, s.model.writeCount = append(shard.acknowledged, write{number: number}), max(s.model.writeCount, number)
	}
	return err
}

func openFormat1Archive(t *testing.T) fs.FS { return openArchive(t, "testdata/format-1-sites.zip") }

func openArchive(t *testing.T, archivePath string) fs.FS {
	t.Helper()
	archive, err := zip.OpenReader(archivePath)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { archive.Close() })
	return archive
}
