package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

func TestRecoveryNeedsConsentOnlyIfAHoldersJournalLacksSyncedFrames(t *testing.T) {
	t.Parallel()
	truncateLastBlock := func(file disk.File, data []byte) error { return file.Truncate(int64(len(data) - disk.BlockSize)) }
	corruptLastBlock := func(file disk.File, data []byte) error {
		offset := len(data) - disk.BlockSize
		return disk.WriteAndSync(file, []byte{data[offset] ^ 1}, int64(offset))
	}
	appendTornFrame := func(file disk.File, data []byte) error { return disk.WriteAndSync(file, data[:20], int64(len(data))) }
	for name, testCase := range map[string]struct {
		fileName     string
		applyDamage  func(file disk.File, data []byte) error
		needsConsent bool
	}{
		"truncated journal":      {"copy-0-0-0.journal", truncateLastBlock, true},
		"corrupt last frame":     {"copy-0-0-0.journal", corruptLastBlock, true},
		"torn next frame":        {"copy-0-0-0.journal", appendTornFrame, false},
		"truncated synced state": {"copy-0-0-0.synced", truncateLastBlock, false},
		"corrupt synced state":   {"copy-0-0-0.synced", corruptLastBlock, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 1000)
			options, holder := scenario.grantAfterBackup(), scenario.getHolder(0)
			grant := scenario.expectCode(protocol.CodeOK, 0, makeRemote(makeGrant(scenario.MakeHomedID(0), 1)))
			scenario.destroySite(0)
			scenario.Kill(holder)
			fs := scenario.nodes[holder].fs
			data, err := storage.ReadFile(fs, testCase.fileName)
			scenario.require(err == nil && len(data) > 0, "file=%s has size=%d, error=%v", testCase.fileName, len(data), err)
			err = storage.UseFile(fs, testCase.fileName, func(file disk.File) error { return testCase.applyDamage(file, data) })
			scenario.require(err == nil, "write: %v", err)
			scenario.Start(holder)
			if testCase.needsConsent {
				scenario.expectConsentError("held its latest off-site copy", options)
				return
			}
			scenario.restoreShards(options)
			scenario.requireNoLoss(0, grant)
		})
	}
}

// Only the holder, which is no witness and no first candidate, has the lost grant.
func TestRestoredShardHaltsOnTheCopyOfAFormerHolder(t *testing.T) {
	t.Parallel()
	for name, partitionDuration := range map[string]time.Duration{"reachable holder": 0, "lost first query": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{3, 6}, SkipsStateChecks: true}, 9000)
			scenario.RunFor(3 * time.Second)
			witnesses := scenario.ListSiteNodes(1)[:3]
			heal := scenario.Partition(witnesses)
			scenario.grantAtShard(0, 1)
			scenario.RunFor(8 * time.Second)
			holder := scenario.GetCopyStatus(0).Holder
			scenario.require(!slices.Contains(witnesses, holder), "holder=%v is a witness", holder)
			restoreOld, grant := scenario.BackUpDisks(initialVoters), scenario.grantAtShard(0, 1)
			scenario.waitForCopyOfFirstShard()
			scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
			restoreOld()
			heal()
			scenario.startNodes(initialVoters)
			if partitionDuration > 0 {
				heal = scenario.Partition(scenario.ListSiteNodes(1)[3:])
				scenario.RunFor(partitionDuration)
				heal()
			}
			scenario.requireNoLoss(0, grant)
			scenario.expectStoppedShard(0, "")
		})
	}
}
