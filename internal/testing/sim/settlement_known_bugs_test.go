package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-settlement-applied-other-scopes-release.md.
func TestKnownBugSettlementClosesAnIDForEveryScope(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "-> cancelled", func(t *testing.T) {
		scenario, lostSite, _ := newCutOffSite(t, 2, false)
		cancel := protocol.Request{Operation: protocol.OperationCancel, ID: scenario.MakeID(lostSite)}
		line := scenario.recordWrite(lostSite, restrictToOtherPools(cancel))
		scenario.replaceSite(lostSite)
		scenario.settle(makeFile(line))
		scenario.expectCode(protocol.CodeOK, lostSite, makeGrant(cancel.ID, 1))
	})
}

// See journal/bug-restore-reuses-recovery-number.md.
func TestKnownBugRestoresFromTwoCopiesOfABackupShareARecoveryNumber(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "both restores have", func(t *testing.T) {
		scenario, fs := newScenario(t, Config{ShardCounts: []int{3}}, 90), disk.NewMemoryFS()
		scenario.require(scenario.updateBackup(fs).Close() == nil, "the backup did not close")
		var numbers []uint32
		for _, backupFS := range []disk.FS{fs.Clone(), fs.Clone()} {
			scenario.Destroy(initialVoters...)
			scenario.editCluster(func(cluster *topology.Cluster) { cluster.Recoveries = nil }) // As in the backup's file.
			scenario.startNodes(initialVoters)
			options := disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}
			backup, err := disaster.OpenBackup(backupFS, scenario.cluster.ID)
			scenario.require(err == nil && backup.AddToOptions(scenario.cluster, &options) == nil, "the backup is unreadable: err=%v", err)
			scenario.restoreShards(options)
			numbers = append(numbers, scenario.cluster.GetRecoveryNumber(0))
			scenario.require(backup.SaveRestoreNumber(numbers[len(numbers)-1]) == nil, "the number was not saved")
		}
		scenario.require(numbers[0] != numbers[1], "both restores have recoveryNumber=%d", numbers[0])
	})
}

// See journal/bug-restore-reuses-recovery-number.md.
func TestKnownBugRestoreReusesTheNumberOfTheSeventeenthLostRecovery(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected a number above", func(t *testing.T) {
		const lostRecoveryCount = 17
		scenario := newScenario(t, Config{ShardCounts: []int{3}, SkipsStateChecks: true}, 90)
		options := disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}
		scenario.require(scenario.updateBackup(disk.NewMemoryFS()).AddToOptions(scenario.cluster, &options) == nil, "the backup is unreadable")
		for range lostRecoveryCount {
			scenario.restoreShards(disaster.RecoverOptions{Shards: options.Shards, IsForced: true})
		}
		lostNumber := scenario.cluster.GetRecoveryNumber(0)
		scenario.Destroy(initialVoters...)
		scenario.editCluster(func(cluster *topology.Cluster) { cluster.Recoveries = nil }) // As in the backup's file.
		scenario.startNodes(initialVoters)
		scenario.restoreShards(options)
		number := scenario.cluster.GetRecoveryNumber(0)
		scenario.require(number > lostNumber, "recoveryNumber=%d, expected a number above lostNumber=%d", number, lostNumber)
	})
}
