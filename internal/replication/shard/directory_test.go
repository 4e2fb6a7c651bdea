package shard

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

var damagedFilePrefixes = []string{"shard-0.checkpoint", "shard-0.records", "wal-"}

// corruptFile flips a bit near the start of the data of the first file that has the prefix.
func corruptFile(t *testing.T, fs *disk.MemoryFS, prefix string) {
	names, _ := fs.List()
	index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
	if index < 0 {
		t.Fatalf("no file in %q has prefix=%q", names, prefix)
	}
	offset := int64(100)
	if prefix == "wal-" {
		offset = disk.BlockSize + 30
	}
	fs.FlipBit(names[index], offset, 0)
}

// runUntilCheckpointed leaves records in both the checkpoints and the WAL.
func (s *testSite) runUntilCheckpointed() {
	s.waitUntil(time.Minute, "node 0 has written checkpoints", func() bool { return s.nodes[0].manager.GetCounters().Checkpoints >= 3 })
	s.runFor(200 * time.Millisecond)
}

func TestDirectoryOfAnotherIdentityIsRefused(t *testing.T) {
	edits := map[string]func(*Config){
		`cluster="other"`: func(config *Config) { config.Cluster.ID = "other" },
		`node="fra-1"`:    func(config *Config) { config.Node = 1 },
		`node="renamed"`:  func(config *Config) { config.Cluster.Sites[0].Nodes[0].Name = "renamed" },
		"replicas=1":      func(config *Config) { config.Cluster.ReplicaCount = 1 },
		`shards="fra:3"`:  func(config *Config) { config.Cluster.Sites[0].ShardCount = 3 },
		"brokers=2":       func(config *Config) { config.Cluster.Sites[0].BrokerCount = 2 },
		"placement":       func(config *Config) { config.Cluster.Sites[0].Nodes[1].Host = "host-0" },
	}
	for expected, edit := range edits {
		s := newTestSite(t, 1, newTestCluster(4, 0, 3))
		node := s.nodes[0]
		node.start()
		config := node.getConfig()
		edit(&config)
		for range 2 {
			node.crash()
			if _, err := NewReplicaManager(config); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("err=%v, expected it to contain %s", err, expected)
			}
			node.fs.FlipBit(identityName, 20, 0) // The checkpoints identify the directory too.
		}
	}
}

func TestDamagedFileIsRebuiltFromPeers(t *testing.T) {
	for _, prefix := range damagedFilePrefixes {
		t.Run(prefix, func(t *testing.T) {
			s := startTestSite(t, 3, 0)
			s.runUntilCheckpointed()
			node := s.nodes[0]
			node.crash()
			corruptFile(t, node.fs, prefix)
			node.start()
			if count := node.manager.GetCounters().Rebuilds; count != 1 {
				t.Errorf("rebuildCount=%d, expected 1", count)
			}
			s.requireSteadyState(3 * time.Second)
		})
	}
}

func TestCorruptRecordStopsTheNode(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.runUntilCheckpointed()
	node := s.nodes[0]
	node.mayFail = true
	node.fs.FlipBit(formatRecordsName(0, 0), int64(bytes.Index(node.readFile(formatRecordsName(0, 0)), []byte("id-"))), 0) // A digest is never read.
	manager := node.manager
	node.runOnLoop(manager, func() { s.model.getShard(0).checkRecords(node.writers[0].leadership.GetRecord, ^uint64(0), 0) })
	if !errors.Is(manager.err, storage.ErrCorrupt) {
		t.Fatalf("err=%v, expected ErrCorrupt", manager.err)
	}
	s.requireSteadyState(3 * time.Second)
}

func TestDiskErrorStopsTheNodeWithoutAcknowledging(t *testing.T) {
	for expected, faults := range map[error]disk.Faults{syscall.EIO: {FailSync: true}, syscall.ENOSPC: {DiskFull: true}} {
		s := startTestSite(t, 3, 0)
		s.nodes[2].crash() // Every commit needs node 1.
		node := s.nodes[1]
		node.mayFail = true
		node.fs.SetFaults(faults)
		s.waitUntil(time.Minute, "node 1 stops", func() bool { return node.manager == nil })
		if !errors.Is(node.err, expected) {
			t.Errorf("err=%v, expected %v", node.err, expected)
		}
		node.fs.SetFaults(disk.Faults{})
		s.nodes[0].restartWith(disk.NewMemoryFS()) // Node 1 must hold whatever it acknowledged.
		s.startAll()
		s.requireSteadyState(5 * time.Second)
	}
}

func TestDiskAndMemoryStayBounded(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.nodes[2].crash()
	s.runFor(30 * time.Second)
	manager := s.nodes[0].manager
	if size := manager.findReplica(0).raft.GetLogSize(); size > 2*testTuning.LogCacheBytes {
		t.Errorf("log cache size=%d, limit=%d", size, testTuning.LogCacheBytes)
	}
	if count := manager.log.appendedOffset - manager.log.checkpointOffset; count > testTuning.CheckpointBytes {
		t.Errorf("WAL bytes since the last checkpoint=%d, limit=%d", count, testTuning.CheckpointBytes)
	}
	if first, _ := s.nodes[0].fs.List(); slices.Contains(first, "wal-0000000000000001.log") {
		t.Error("the first WAL segment was not removed")
	}
}

func TestShortLogIsCheckpointedAfterTheInterval(t *testing.T) {
	s := newTestSite(t, 1, newTestCluster(1, 0, 1))
	s.tuning.CheckpointBytes = 1 << 20
	s.startAll()
	manager := s.nodes[0].manager
	writeBytes := func(byteCount int) {
		s.writeInterval = time.Millisecond
		end := manager.log.wal.GetSize() + int64(byteCount)
		s.waitUntil(checkpointInterval/2, "the WAL has grown", func() bool { return manager.log.wal.GetSize() >= end })
		s.writeInterval = 0
	}
	for expectedCount := range uint64(2) {
		writeBytes(s.tuning.CheckpointBytes / lateCheckpointDivisor)
		if count := manager.GetCounters().Checkpoints; count != expectedCount {
			t.Fatalf("checkpointCount=%d before the interval, expected %d", count, expectedCount)
		}
		s.waitUntil(checkpointInterval, "a checkpoint is written", func() bool { return manager.GetCounters().Checkpoints > expectedCount })
	}
	s.runFor(2 * checkpointInterval)
	if count := manager.GetCounters().Checkpoints; count != 2 {
		t.Errorf("checkpointCount=%d on an idle node, expected 2", count)
	}
}

func TestSingleReplica(t *testing.T) {
	for _, prefix := range damagedFilePrefixes {
		s := newTestSite(t, 1, newTestCluster(1, 0, 1))
		node := s.nodes[0]
		for range 20 {
			node.restartWith(node.fs)
			s.waitForCommit(50*time.Millisecond, topology.ShardID(0))
			s.runFor(s.drawDelay(time.Second))
		}
		s.runUntilCheckpointed()
		s.requireSteadyState(0)

		node.crash()
		corruptFile(t, node.fs, prefix)
		if _, err := NewReplicaManager(node.getConfig()); !errors.Is(err, storage.ErrCorrupt) {
			t.Errorf("prefix=%q: err=%v, expected ErrCorrupt", prefix, err)
		}
	}
}

func TestSingleReplicaRefusesADirectoryWithoutItsWAL(t *testing.T) {
	s := newTestSite(t, 1, newTestCluster(1, 0, 1))
	s.startAll()
	s.waitForCommit(time.Second, topology.ShardID(0))
	node := s.nodes[0]
	node.crash()
	names, err := node.fs.List()
	for _, name := range names {
		if strings.HasPrefix(name, "wal-") {
			err = errors.Join(err, node.fs.Remove(name))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	for range 2 { // A refusal creates no segment.
		if _, err := NewReplicaManager(node.getConfig()); !errors.Is(err, storage.ErrCorrupt) {
			t.Fatalf("err=%v, expected ErrCorrupt", err)
		}
	}
}
