package shard

import (
	"maps"
	"testing"

	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// journal/bug-restore-without-birth-times.md has the twins of these restores.
func TestAssumptionRestoreThatKeepsEveryInodeIsNotMarked(t *testing.T) {
	for name, restoreBackup := range map[string]func(node *testNode){
		"in place with the last second": func(node *testNode) {
			births := maps.Clone(node.births)
			node.site.waitUntil(2*restoreMarkerInterval, "the canary is new", func() bool { return !maps.Equal(births, node.births) })
			backup := node.fs.Clone()
			node.site.runFor(restoreMarkerInterval / 2)
			node.crash()
			node.fs = backup
		},
		"in place without the canaries after a power loss": func(node *testNode) {
			backup := node.fs.Clone()
			node.site.runFor(3 * restoreMarkerInterval)
			node.crash()
			node.fs = backup
			node.requireNoError(node.fs.Remove(restoreMarkerName))
			node.writeFileAt(restoreMarkerName, nil, 0) // As ext4 leaves an unsynced file.
		},
		"without birth times and generations": func(node *testNode) {
			node.kill()
			node.births = nil
			node.start()
			node.site.runFor(restoreMarkerInterval)
			backup := node.fs.Clone()
			node.site.runFor(3 * restoreMarkerInterval)
			node.crash()
			node.fs = backup
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, "the copy has mark=0", func(t *testing.T) {
				node := startTimedSite(t).nodes[0]
				restoreBackup(node)
				requireCopyMarkAtStart(t, node)
			})
		})
	}
}

func requireCopyMarkAtStart(t *testing.T, node *testNode) {
	node.start()
	if mark := node.manager.findReplica(0).recovery.GetMark(); mark != recovery.MarkCopied {
		t.Errorf("the copy has mark=%d, expected %d", mark, recovery.MarkCopied)
	}
}

// The WAL's format shows that the directory once had these files, but `escrowd dev` deletes them to permit a copy.
func TestKnownBugCopyWithoutOriginAndCanariesIsNotMarked(t *testing.T) {
	knownbug.ExpectFailure(t, "the copy has mark=0", func(t *testing.T) {
		node := startTimedSite(t).nodes[0]
		node.crash()
		node.restoreFiles(node.fs, identityName) // It omits the canaries.
		node.requireNoError(node.fs.Remove(originFileName))
		requireCopyMarkAtStart(t, node)
	})
}
