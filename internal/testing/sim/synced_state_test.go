package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

func TestRecoveryNeedsConsentIfAHoldersJournalAndSyncedStateBothLackTheLastFrame(t *testing.T) {
	t.Parallel()
	const journalName, syncedName = "copy-0-0-0.journal", "copy-0-0-0.synced"
	for name, damageSyncedState := range map[string]func(fs *disk.MemoryFS) error{
		"missing": func(fs *disk.MemoryFS) error { return fs.Remove(syncedName) },
		"empty": func(fs *disk.MemoryFS) error {
			return storage.UseFile(fs, syncedName, func(file disk.File) error { return file.Truncate(0) })
		},
		"power loss": func(*disk.MemoryFS) error { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 1000)
			options, holder := scenario.grantAfterBackup(), scenario.getHolder(0)
			scenario.expectCode(protocol.CodeOK, 0, makeRemote(makeGrant(scenario.MakeHomedID(0), 1)))
			scenario.destroySite(0)
			scenario.Crash(holder)
			fs := scenario.nodes[holder].fs
			journal, err := storage.ReadFile(fs, journalName)
			scenario.require(err == nil && len(journal) > 0, "the journal has size=%d, error=%v", len(journal), err)
			err = storage.UseFile(fs, journalName, func(file disk.File) error { return file.Truncate(int64(len(journal) - disk.BlockSize)) })
			scenario.require(err == nil && damageSyncedState(fs) == nil, "cannot damage the files: error=%v", err)
			scenario.Start(holder)
			scenario.expectConsentError("held its latest off-site copy", options)
		})
	}
}
