package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

func TestCheckpointRoundWaitsForTheSpaceOfItsSegment(t *testing.T) {
	const segmentBytes, availableBytes = 2 << 20, 500 << 10
	s := startSiteOnVolumes(t, 1<<30)
	s.tuning.CheckpointBytes = segmentsPerCheckpoint * segmentBytes // A segment is then allocated in several steps.
	for _, node := range s.nodes {
		node.restartWith(node.fs)
	}
	s.waitUntil(10*time.Second, "the shard has a leader", func() bool { return s.findLeader(0) != nil })
	node := s.nodes[0]
	wal := node.manager.log.wal
	for index := 0; wal.GetSize() < segmentBytes || wal.GetRotationSize() < 2*availableBytes; index++ {
		if index == 200 {
			t.Fatalf("walBytes=%d, expected an incomplete next segment", wal.GetSize())
		}
		s.writeToFirstShard(func(l *Leadership) { l.PutRecord(fmt.Sprint("grant-", index), make([]byte, 32<<10)) })
	}
	checkpointCount := node.manager.counters.Checkpoints
	node.fs.SetFaults(disk.Faults{SizeBytes: 1<<30 - node.measureAvailableBytes() + availableBytes})
	s.runFor(time.Second)
	if node.measureAvailableBytes() == 0 {
		t.Fatalf("a checkpoint round has allocated segmentBytes=%d with availableBytes=%d", segmentBytes, availableBytes)
	}
	node.setAvailableBytes(2 * segmentBytes)
	s.waitUntil(time.Second, "the node has written a checkpoint", func() bool { return node.manager.counters.Checkpoints > checkpointCount })
}
