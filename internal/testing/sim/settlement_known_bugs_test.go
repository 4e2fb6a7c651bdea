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
		response := scenario.recordWrite(lostSite, restrictToOtherPools(cancel)).Response
		scenario.replaceSite(lostSite)
		scenario.settle(makeFile(makeLine(cancel, response)))
		scenario.expectCode(protocol.CodeOK, lostSite, makeGrant(cancel.ID, 1))
	})
}

// See journal/bug-restored-pool-reopened.md.
func TestKnownBugRestoreReopensAPoolWhoseCloseIsNotListed(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the closed pool sells", func(t *testing.T) {
		scenario := newScenario(t, Config{ShardCounts: []int{3}}, 90)
		options := disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}
		scenario.require(scenario.updateBackup(disk.NewMemoryFS()).AddToOptions(scenario.cluster, &options) == nil, "the backup is unreadable")
		scenario.expectCode(protocol.CodeOK, 0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
		scenario.config.SkipsStateChecks = true
		scenario.destroySite(0)
		scenario.restoreShards(options)
		grant := scenario.Execute(0, makeGrant(scenario.MakeID(0), 1))
		scenario.require(grant.Response.Code != protocol.CodeOK, "the closed pool sells: %v", grant)
	})
}

// See journal/bug-settlement-of-unanswered-choice.md.
func TestKnownBugSettlementRefusesAChoiceWithoutAKnownPool(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "needs its response", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
		scenario.createPoolAt(0, "parking", 10)
		scenario.RunFor(witnessDelay)
		scenario.dropCopyMessages(0)
		choice := makeChoice(scenario.MakeID(0), 1, 3, "parking", showPool)
		scenario.expectCode(protocol.CodeOK, 0, choice)
		refund := scenario.recordWrite(0, makeRelease(choice.ID, "refund", 1))
		refund.Response.Grant = protocol.Grant{Remaining: refund.Response.Grant.Remaining} // The API's body has no pool.
		scenario.network.observePacket = nil
		scenario.replaceSite(0)
		scenario.settle(makeFile(makeUnansweredCall(choice), refund))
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
