package shard

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/storage"
)

// Disk format 4 has the file originFileName, but no canaries. The archive's WAL is of an earlier format too.
func TestOriginFromBeforeTheCanariesMarksNoCopy(t *testing.T) {
	origin, err := storage.ReadAtomicFile(startTimedSite(t).nodes[0].fs, originFileName)
	s := newTestSite(t, 2, newTestCluster(3, 3, 3))
	node := s.nodes[0]
	node.requireNoError(err)
	node.requireNoError(s.loadArchive(openFormat1Archive(t), "four-voters"))
	node.requireNoError(storage.WriteAtomicFile(node.fs, originFileName, origin))
	node.fs, node.births = node.fs.Clone(), map[string]int64{} // The clone's files are durable.
	for range 2 {
		node.start()
		if mark := node.manager.findReplica(0).recovery.GetMark(); mark != 0 {
			t.Errorf("mark=%d, expected none", mark)
		}
		s.runFor(100 * time.Millisecond)
		node.crash()
	}
}
