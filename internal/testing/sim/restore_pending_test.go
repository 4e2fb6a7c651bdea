package sim

import (
	"errors"
	"testing"

	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// The operator's files were saved while the first recovery was pending. On odd seeds a first attempt omits the backup.
func TestRestoreUsesTheBackupOfAnIncarnationThatSeemsPending(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		scenario, fs := newScenario(t, Config{Seed: seed, ShardCounts: [][]int{{3}, {3, 3}}[seed/2], SkipsStateChecks: true}, 90), disk.NewMemoryFS()
		options := disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}
		destroyCluster := func() {
			backup := scenario.updateBackup(fs)
			t.Cleanup(func() { _ = backup.Close() })
			scenario.require(backup.AddToOptions(scenario.cluster, &options) == nil, "the backup is unreadable")
			scenario.Destroy(scenario.cluster.ListNodes()...)
			scenario.startNodes(scenario.cluster.ListNodes())
		}
		destroyCluster()
		scenario.restoreShards(options)
		grant, servedNumber := scenario.grantAtShard(0, 1), scenario.cluster.GetRecoveryNumber(0)
		destroyCluster()
		scenario.loss.isPending = true
		if seed%2 == 1 {
			_, err := scenario.Recover(disaster.RecoverOptions{Shards: options.Shards})
			scenario.require(errors.Is(err, disaster.ErrConsentRequired), "err=%v, expected ErrConsentRequired", err)
		}
		scenario.restoreShards(options)
		scenario.expectReplay(grant)
		scenario.require(scenario.cluster.GetRecoveryNumber(0) > servedNumber, "recoveryNumber=%d was used again", servedNumber)
	})
}
