package shard

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// readFirstRecord looks up the oldest write of shard 0 on the event loop of n, which must lead it.
func (n *testNode) readFirstRecord() (found bool, err error) {
	n.runOnLoop(n.manager, func() {
		_, found, err = n.manager.findReplica(0).leadership.GetRecord(n.site.model.getShard(0).acknowledged[0].getKey())
	})
	return found, err
}

func TestLeaderRebuildsAfterAnUnreadableRecord(t *testing.T) {
	s := startSiteWithLongLog(t)
	leader := s.nodes[0]
	leader.mayFail = true
	leader.fs.FailReadsAt(formatRecordsName(0, 0), 100)
	if found, err := leader.readFirstRecord(); !errors.Is(err, syscall.EIO) || !errors.Is(err, storage.ErrCorrupt) {
		t.Fatalf("found=%t err=%v, expected EIO as ErrCorrupt", found, err)
	}
	s.waitForCommit(time.Second, 0)
	s.requireSteadyState(10 * time.Second) // It looks up every acknowledged write.
	if count := leader.manager.GetCounters().Rebuilds; count != 1 {
		t.Errorf("rebuildCount=%d, expected 1", count)
	}
}

// A read that fails within the lookup was made on the event loop, where a hung device would block it.
func TestKnownBugEventLoopReadsTheRecordLog(t *testing.T) {
	knownbug.ExpectFailure(t, "the event loop has read the disk", func(t *testing.T) {
		leader := startSiteWithLongLog(t).nodes[0]
		leader.mayFail = true
		leader.fs.SetFaults(disk.Faults{FailRead: true})
		if _, err := leader.readFirstRecord(); errors.Is(err, syscall.EIO) {
			t.Errorf("the event loop has read the disk: err=%v", err)
		}
	})
}
