package shard

import (
	"encoding/binary"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// timedFS gives every file the birth time 1, and the modification time 2, unless births has its name.
// A negative value is a birth before the clock was set back. All times of the restoreMarker are those of its creation.
type timedFS struct {
	*disk.MemoryFS
	births map[string]int64
}

func (fs timedFS) Remove(name string) error {
	if strings.HasPrefix(name, restoreMarkerName) {
		fs.births[name]++
	}
	return fs.MemoryFS.Remove(name)
}

func (fs timedFS) GetFileTimes(name string) (disk.FileTimes, error) {
	if birth := fs.births[name]; strings.HasPrefix(name, restoreMarkerName) {
		return disk.FileTimes{Birth: birth, Modification: birth, Change: birth}, nil
	}
	if birth := fs.births[name]; birth < 0 {
		return disk.FileTimes{Birth: -birth, Modification: 2, Change: 2}, nil
	}
	return disk.FileTimes{Birth: max(fs.births[name], 1), Modification: 2, Change: max(fs.births[name], 2)}, nil
}

// restoreFiles replaces the node's disk, on which the files that have the prefix are new inodes.
func (n *testNode) restoreFiles(backup *disk.MemoryFS, prefix string) {
	n.fs, n.births = backup.Clone(), map[string]int64{}
	if !strings.HasPrefix(restoreMarkerName, prefix) {
		for _, name := range n.listFiles(restoreMarkerName) {
			n.requireNoError(n.fs.Remove(name)) // The backup omits it.
		}
	}
	names, _ := n.fs.List()
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			n.births[name] = int64(n.site.now)
		}
	}
}

func TestSiteOnRestoredFilesElectsNoLeader(t *testing.T) {
	for tool, prefix := range map[string]string{"cp": "", "cp without the restoreMarker": identityName, "rsync without the restoreMarker": "wal-", "rsync without times or in place": restoreMarkerName} {
		t.Run(tool, func(t *testing.T) {
			s := startTimedSite(t)
			var backups, latestDisks []*disk.MemoryFS
			var latestBirths []map[string]int64
			for _, node := range s.nodes {
				backups = append(backups, node.fs.Clone())
			}
			s.runFor(time.Second)
			for index, node := range s.nodes {
				node.crash()
				latestDisks, latestBirths = append(latestDisks, node.fs), append(latestBirths, node.births)
				node.restoreFiles(backups[index], prefix)
			}
			for range 2 { // The second start finds the files as the first has left them.
				s.startAll()
				s.requireNoLeader(2 * time.Second)
				if problem := s.nodes[0].manager.GetStatus()[0].Problem; !strings.Contains(problem, "the disk of fra-1 is a copy") {
					t.Errorf("problem=%q does not name the copy", problem)
				}
				for _, node := range s.nodes {
					node.crash()
				}
			}
			for index, node := range s.nodes {
				node.fs, node.births = latestDisks[index], latestBirths[index]
			}
			s.startAll()
			s.requireSteadyState(3 * time.Second)
		})
	}
}

// The backup is from the running node, so only a later creation makes the restored birth time differ.
func TestRestoreMarkerIsCreatedAnewWhileTheWALGrows(t *testing.T) {
	s := startTimedSite(t)
	node := s.nodes[0]
	node.writeFileAt(restoreMarkerName, []byte("backed up"), 0)
	s.runFor(restoreMarkerInterval + 2*tickInterval)
	if data := node.readFile(restoreMarkerName); strings.HasPrefix(string(data), "backed up") {
		t.Errorf("restoreMarker=%q, expected a new file after writes to the WAL", data)
	}
	s.writeInterval = 0
	s.runFor(3 * restoreMarkerInterval)
	node.writeFileAt(restoreMarkerName, []byte("backed up"), 0)
	s.runFor(3 * restoreMarkerInterval)
	if !strings.HasPrefix(string(node.readFile(restoreMarkerName)), "backed up") {
		t.Error("an idle node has created a new restoreMarker")
	}
}

func TestRestoredBackupFromAfterAPowerLossIsMarked(t *testing.T) {
	s := startTimedSite(t)
	node := s.nodes[0]
	node.kill()
	node.requireNoError(node.fs.Remove(restoreMarkerName))
	node.writeFileAt(restoreMarkerName, nil, 0) // As ext4 leaves an unsynced file.
	backup := node.fs.Clone()
	node.start()
	s.requireSteadyState(3 * time.Second)
	node.crash()
	node.restoreFiles(backup, restoreMarkerName)
	node.start()
	if mark := node.manager.findReplica(0).recovery.GetMark(); mark != recovery.MarkCopied {
		t.Errorf("mark=%d, expected %d", mark, recovery.MarkCopied)
	}
}

func TestPowerLossDoesNotRestoreACopiedRestoreMarker(t *testing.T) {
	s := startTimedSite(t)
	node := s.nodes[0]
	for range 10 {
		node.kill()
		node.restoreFiles(node.fs, "")
		node.writeFileAt(restoreMarkerName, []byte("copied"), 0)
		node.start()
		node.crash()
		if data := node.readFile(restoreMarkerName); strings.HasPrefix(string(data), "copied") {
			t.Fatalf("restoreMarker=%q after a power loss, expected a new file or none", data)
		}
		s.runFor(time.Millisecond)
	}
}

func TestCurrentCopiesServe(t *testing.T) {
	s := startTimedSite(t)
	copyDisks := func(stopNode func(*testNode), nodes ...*testNode) {
		for _, node := range nodes {
			stopNode(node)
			node.restoreFiles(node.fs, "")
		}
		s.startAll()
	}
	copyDisks((*testNode).kill, s.nodes...) // The watermarks prove them.
	s.requireSteadyState(3 * time.Second)
	for _, node := range s.nodes {
		copyDisks((*testNode).crash, node)
		s.requireSteadyState(3 * time.Second)
	}
	copyDisks((*testNode).crash, s.nodes...)
	s.requireNoLeader(time.Second)
	s.nodes[0].requireVouch()
	s.nodes[1].requireVouch()
	s.waitForCommit(time.Second, 0)
}

func TestPowerLossAfterTheClockWasSetBackNeedsNoVouch(t *testing.T) {
	s := startTimedSite(t)
	for _, node := range s.nodes {
		node.crash()
		for _, name := range node.listFiles("wal-") {
			node.births[name] = -int64(time.Hour)
		}
	}
	s.startAll()
	s.requireSteadyState(3 * time.Second)
}

// `cpio -o -a` truncates the modification time of each file that it reads to whole seconds.
func TestPowerLossAfterModificationTimesWereTruncatedNeedsNoVouch(t *testing.T) {
	s := startTimedSite(t)
	for _, node := range s.nodes {
		node.crash()
		for _, name := range node.listFiles("wal-") {
			node.births[name] = int64(999 * time.Millisecond)
		}
	}
	s.startAll()
	s.requireSteadyState(3 * time.Second)
}

func TestCopiedWitnessConfirmsNoRestoredVolumes(t *testing.T) {
	s := startTimedSiteWithSpares(t, 1)
	var backups []*disk.MemoryFS
	var births []map[string]int64
	for _, node := range s.nodes {
		backups, births = append(backups, node.fs.Clone()), append(births, maps.Clone(node.births))
	}
	s.runFor(3 * time.Second)
	for index, node := range s.nodes {
		node.crash()
		node.fs, node.births = backups[index], births[index]
	}
	witness := s.nodes[3]
	witness.restoreFiles(witness.fs, "")
	for _, uptime := range []time.Duration{0, time.Second} { // The first process ends before it has synced its WAL.
		witness.start()
		s.runFor(uptime)
		witness.crash()
	}
	s.startAll()
	s.requireNoLeader(3 * time.Second)
}

func startTimedSite(t *testing.T) *testSite { return startTimedSiteWithSpares(t, 0) }

func startTimedSiteWithSpares(t *testing.T, spareCount int) *testSite {
	s := newTestSite(t, 1, newTestCluster(3, spareCount, 3))
	for _, node := range s.nodes {
		node.births = map[string]int64{}
	}
	s.startAll()
	s.runFor(2 * time.Second)
	s.requireSteadyState(0)
	return s
}

func TestRestoreThatOmitsTheRevealingFilesIsMarked(t *testing.T) {
	for name, editBackup := range map[string]func(node *testNode, liveCanaries map[string][]byte){
		"canaries deleted": func(node *testNode, _ map[string][]byte) {
			for _, name := range restoreMarkerNames {
				node.requireNoError(node.fs.Remove(name))
			}
		},
		"canaries kept": func(node *testNode, liveCanaries map[string][]byte) {
			for name, data := range liveCanaries {
				node.writeFileAt(name, data, 0)
			}
		},
		"origin omitted": func(node *testNode, _ map[string][]byte) {
			node.requireNoError(node.fs.Remove("origin"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startTimedSite(t)
			node := s.nodes[0]
			backup := node.fs.Clone()
			s.runFor(3 * restoreMarkerInterval)
			node.kill()
			liveCanaries := map[string][]byte{}
			for _, name := range restoreMarkerNames {
				liveCanaries[name] = node.readFile(name)
			}
			node.crash()
			node.fs = backup
			editBackup(node, liveCanaries)
			for range 2 { // The second start finds the files as the first has left them.
				node.start()
				if mark := node.manager.findReplica(0).recovery.GetMark(); mark != recovery.MarkCopied {
					t.Errorf("mark=%d, expected %d", mark, recovery.MarkCopied)
				}
				node.crash()
			}
		})
	}
}

func TestPowerLossDuringAStartMarksNoCopy(t *testing.T) {
	s := startTimedSite(t)
	node := s.nodes[0]
	for operationCount := range 60 {
		node.crash()
		node.fs.HaltAfter(operationCount)
		_, _ = NewReplicaManager(node.getConfig()) // It fails if the disk has halted.
		node.fs.Restart()
		node.crash()
		for _, name := range restoreMarkerNames { // timedFS does not undo the birth time of a file whose removal was lost.
			if data := node.readFile(name); len(data) >= 8 {
				node.births[name] = int64(binary.LittleEndian.Uint64(data))
			}
		}
		node.start()
		if mark := node.manager.findReplica(0).recovery.GetMark(); mark != 0 {
			t.Fatalf("operationCount=%d: mark=%d, expected none", operationCount, mark)
		}
		s.runFor(300 * time.Millisecond)
	}
}
