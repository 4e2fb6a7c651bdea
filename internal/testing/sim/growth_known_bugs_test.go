package sim

import (
	"errors"
	"testing"

	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// See journal/bug-uncreated-shard-blocks-settlement.md.
func TestKnownBugUncreatedShardBlocksASettlementWithoutASurvivingRegistrar(t *testing.T) {
	expectScenarioFailure(t, "settle: shard=s0/3: it does not respond", []int{3}, func(scenario *scenario) {
		options := disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}
		scenario.require(scenario.updateBackup(disk.NewMemoryFS()).AddToOptions(scenario.cluster, &options) == nil, "the backup is unreadable")
		scenario.AddShards(0, 1)
		scenario.Destroy(initialVoters...)
		scenario.startNodes(initialVoters)
		scenario.restoreShards(options)
	})
}

// See journal/bug-growth-and-removal-deadlock.md.
func TestKnownBugDeadDrainedVoterBlocksTheCreationOfAnAddedShard(t *testing.T) {
	expectScenarioFailure(t, "every added shard serves", []int{4, 3}, func(scenario *scenario) {
		deadNode := scenario.cluster.GetPreferredLeader(scenario.AddShards(0, 3)[0])
		scenario.Kill(deadNode)
		scenario.Drain(deadNode)
		scenario.finishGrowth()
	})
}

// See journal/bug-uncreated-shard-blocks-backup-and-recovery.md.
func TestKnownBugRecoveryNeedsConsentBesideASiteThatNeverStarted(t *testing.T) {
	expectScenarioFailure(t, "needs consent", []int{3, 3}, func(scenario *scenario) {
		scenario.grantRemotely()
		scenario.stopAndBackUp((*Simulator).Kill, scenario.ListSiteNodes(scenario.AddSite(3)))
		scenario.destroySite(0)
		_, err := scenario.Recover(disaster.RecoverOptions{Shards: scenario.listSiteShards(0)})
		scenario.require(!errors.Is(err, disaster.ErrConsentRequired), "the recovery needs consent although site 1 has every copy: %v", err)
	})
}
