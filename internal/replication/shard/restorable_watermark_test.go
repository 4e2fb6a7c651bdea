package shard

import (
	"testing"
	"time"
)

func TestWatermarkOnARestoredVolumeProvesNothing(t *testing.T) {
	s := startTimedSite(t)
	restored, lagging := s.nodes[1], s.nodes[2]
	lagging.kill()
	s.runFor(time.Second)
	snapshot, watermarks := restored.fs.Clone(), restored.watermarks.Clone()
	s.waitForCommit(time.Second, 0)
	s.nodes[0].kill()
	restored.kill()
	restored.fs, restored.watermarks, restored.births, restored.areWatermarksRestorable = snapshot, watermarks, nil, true
	restored.start()
	lagging.start()
	s.requireNoLeader(3 * time.Second)
	s.nodes[0].start()
	s.requireSteadyState(3 * time.Second)
}

func TestRestorableWatermarkStillRevealsAnOldDisk(t *testing.T) {
	s := startTimedSite(t)
	node := s.nodes[0]
	snapshot := node.fs.Clone()
	s.runFor(time.Second)
	node.kill()
	node.fs, node.births, node.areWatermarksRestorable = snapshot, nil, true
	node.start()
	if !node.manager.findReplica(0).recovery.IsMarkedOld() {
		t.Error("the disk behind its watermark is not marked as old")
	}
}
