package shard

import (
	"testing"

	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// The WAL's format shows that the directory once had these files, but `escrowd dev` deletes them to permit a copy.
func TestKnownBugCopyWithoutOriginAndCanariesIsNotMarked(t *testing.T) {
	knownbug.ExpectFailure(t, "the copy has mark=0", func(t *testing.T) {
		node := startTimedSite(t).nodes[0]
		node.crash()
		node.restoreFiles(node.fs, identityName) // It omits the canaries.
		node.requireNoError(node.fs.Remove(originFileName))
		node.start()
		if mark := node.manager.findReplica(0).recovery.GetMark(); mark != recovery.MarkCopied {
			t.Errorf("the copy has mark=%d, expected %d", mark, recovery.MarkCopied)
		}
	})
}
