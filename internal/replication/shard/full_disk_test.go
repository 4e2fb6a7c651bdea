package shard

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// fillingFS fills the disk just after it has opened openCount files. The writes that extend a file then fail.
type fillingFS struct {
	*disk.MemoryFS
	openCount int
}

func (fs *fillingFS) countOpen() {
	if fs.openCount--; fs.openCount == 0 {
		fs.SetFaults(disk.Faults{DiskFull: true})
	}
}

func (fs *fillingFS) OpenFile(name string) (disk.File, error) {
	defer fs.countOpen()
	return fs.MemoryFS.OpenFile(name)
}

func (fs *fillingFS) OpenDirectFile(name string) (disk.File, error) {
	defer fs.countOpen()
	return fs.MemoryFS.OpenDirectFile(name)
}

// startOnFillingDisk runs a process whose disk fills after openCount files, and then one on the full disk. It reports
// false if the first runs for a second without opening that many. The disk has space again afterwards.
func (n *testNode) startOnFillingDisk(openCount int) (hasFilled bool) {
	config, fs := n.getConfig(), &fillingFS{n.fs, openCount}
	config.FS, n.mayFail = fs, true
	if n.manager, n.err = NewReplicaManager(config); n.err == nil {
		n.timerAt = -1
		n.runOnLoop(n.manager, func() {})
		n.site.runFor(time.Second)
	}
	firstErr := n.err
	n.kill()
	n.start()
	n.kill()
	for _, err := range []error{firstErr, n.err} {
		if err != nil && !errors.Is(err, syscall.ENOSPC) {
			n.site.t.Fatalf("openCount=%d: err=%v, expected ENOSPC", openCount, err)
		}
	}
	n.fs.SetFaults(disk.Faults{})
	n.mayFail = false
	return fs.openCount <= 0
}

// requireIntactCopy requires a quarantined copy of the file name of original.
func (n *testNode) requireIntactCopy(original *disk.MemoryFS, name string) {
	n.site.t.Helper()
	expected := string((&testNode{site: n.site, fs: original}).readFile(name))
	for _, candidate := range n.listFiles(name + storage.QuarantineInfix) {
		if string(n.readFile(candidate)) == expected {
			return
		}
	}
	n.site.t.Fatalf("node=%d has no copy of file=%q among files=%q", n.id, name, n.listFiles(""))
}

func TestFullDiskDuringARepairLosesNothing(t *testing.T) {
	longtest.SkipByDefault(t)
	for kind, damage := range map[string]func(*testNode) (keptNames []string){
		"WAL": func(n *testNode) []string {
			segments := n.listUsedSegments()
			n.fs.FlipBit(segments[1], disk.BlockSize+40, 0)
			return segments[1:]
		},
		"checkpoint": func(n *testNode) []string {
			n.fs.FlipBit(getCheckpointName(0), 100, 0)
			return []string{getCheckpointName(0), formatRecordsName(0, 0), n.listUsedSegments()[1]}
		},
		"record log": func(n *testNode) []string {
			n.fs.FlipBit(formatRecordsName(0, 0), 100, 0)
			return []string{getCheckpointName(0), formatRecordsName(0, 0)}
		},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := startSiteWithLongLog(t)
			for _, node := range s.nodes {
				node.crash()
			}
			node := s.nodes[1]
			keptNames := damage(node)
			damaged := node.fs
			var outcomes []*disk.MemoryFS
			for openCount, hasFilled := 1, true; hasFilled; openCount += 1 + openCount/16 { // Later steps repeat for each segment.
				node.crash()
				node.fs = damaged.Clone()
				hasFilled = node.startOnFillingDisk(openCount)
				node.restartWith(node.fs)
				if mark := node.manager.findReplica(0).recovery.GetMark(); mark&recovery.MarkDamaged == 0 {
					t.Fatalf("openCount=%d: mark=%b, expected markDamaged", openCount, mark)
				}
				for _, name := range keptNames {
					node.requireIntactCopy(damaged, name)
				}
				if kind == "record log" {
					_, err := node.manager.readCheckpoint(0, getMergedName(0))
					node.requireNoError(err)
				}
				outcomes = append(outcomes, node.fs)
			}
			s.startAll()
			for index := len(outcomes) - 1; index >= 0; index -= 16 {
				node.restartWith(outcomes[index])
				s.requireSteadyState(10 * time.Second)
			}
		})
	}
}

func TestFullDiskDuringARebuildEndsWithTheSpace(t *testing.T) {
	s := startSiteWithLongLog(t)
	node := s.nodes[1]
	node.crash()
	node.fs.FlipBit(formatRecordsName(0, 0), 100, 0)
	damaged := node.fs.Clone()
	node.start()
	s.waitUntil(5*time.Second, "node 1 has fetched records", func() bool { return node.manager.findReplica(0).state.records.GetLength() > 0 })
	node.fs.SetFaults(disk.Faults{DiskFull: true})
	node.mayFail = true
	s.waitUntil(5*time.Second, "node 1 stops", func() bool { return node.manager == nil })
	node.requireIntactCopy(damaged, formatRecordsName(0, 0))
	node.fs.SetFaults(disk.Faults{})
	node.mayFail = false
	node.start()
	s.requireSteadyState(10 * time.Second)
}

// Node 2 stays down, so the shards need all that the converted directory held.
func TestFullDiskAtAnyStepOfAConversionLosesNothing(t *testing.T) {
	archive := openFormat1Archive(t)
	for openCount, hasFilled := 1, true; hasFilled; openCount++ {
		hasFilled = false
		t.Run(fmt.Sprint(openCount), func(t *testing.T) {
			s := newTestSite(t, 2, newTestCluster(3, 3, 3))
			node := s.nodes[0]
			node.requireNoError(s.loadArchive(archive, "two-voters"))
			node.fs = node.fs.Clone() // Makes the files durable.
			s.setDrained(2, true)
			for _, index := range []int{1, 3, 4, 5} {
				s.nodes[index].start()
			}
			hasFilled = node.startOnFillingDisk(openCount)
			node.start()
			for _, shard := range s.cluster.ListShards() {
				s.waitForCommit(5*time.Second, shard)
				s.model.getShard(shard).checkRecords(s.findLeader(shard).manager.findReplica(shard).state.records.Get, ^uint64(0), 0)
			}
			if count := node.manager.GetCounters().Rebuilds; count > 0 {
				t.Errorf("rebuildCount=%d, expected no file to count as damaged", count)
			}
		})
	}
}
