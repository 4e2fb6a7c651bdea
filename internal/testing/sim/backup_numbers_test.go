package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// The configuration may be the backup's, and the feed's positions and the ids of a lost incarnation have its number.
func TestRestoreOfEveryNodeSkipsTheRecoveryNumbersThatMayBeLost(t *testing.T) {
	t.Parallel()
	for _, shardCounts := range [][]int{{3}, {3, 3}} {
		for _, lastRestoreNumber := range []uint32{0, 17} {
			scenario, fs := newScenario(t, Config{ShardCounts: shardCounts}, 1000), disk.NewMemoryFS()
			scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 7))
			scenario.require(scenario.updateBackup(fs).SaveRestoreNumber(lastRestoreNumber) == nil, "the number was not saved")
			scenario.Destroy(scenario.cluster.ListNodes()...)
			scenario.startNodes(scenario.cluster.ListNodes())
			options := disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}
			backup, err := disaster.OpenBackup(fs, scenario.cluster.ID)
			scenario.require(err == nil, "open: %v", err)
			scenario.require(backup.AddToOptions(scenario.cluster, &options) == nil, "the backup is unreadable")
			scenario.restoreShards(options)
			number := scenario.cluster.GetRecoveryNumber(0)
			scenario.require(number == lastRestoreNumber+17, "recoveryNumber=%d, expected 17 above lastRestoreNumber=%d", number, lastRestoreNumber)
			scenario.expectUnits(7, 0)
			scenario.finish()
		}
	}
}

func TestBackupHasTheClusterVersionOfItsRecords(t *testing.T) {
	t.Parallel()
	scenario, fs := newScenario(t, Config{ShardCounts: []int{3}}, 1000), disk.NewMemoryFS()
	backup := scenario.updateBackup(fs)
	content, err := storage.ReadAtomicFile(fs, "backup")
	versionText := fmt.Sprint("cluster_version=", protocol.SupportedVersions.Max)
	scenario.require(err == nil && strings.Contains(string(content), versionText), "content=%q err=%v, expected %s", content, err, versionText)
	options := disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}
	err = backup.AddToOptions(scenario.cluster, &options)
	scenario.require(err == nil && options.Sources[0].ClusterVersion == protocol.SupportedVersions.Max, "sources=%+v err=%v", options.Sources, err)
	options.Sources[0].ClusterVersion++
	_, err = scenario.Recover(options)
	scenario.require(err != nil && strings.Contains(err.Error(), "runs a build that does not support"), "err=%v, expected a refusal of older nodes", err)
	laterText := fmt.Sprint("cluster_version=", protocol.SupportedVersions.Max+1)
	scenario.require(storage.WriteAtomicFile(fs, "backup", []byte(strings.Replace(string(content), versionText, laterText, 1))) == nil, "the write failed")
	for _, open := range []func(disk.FS, string) (*disaster.Backup, error){disaster.OpenBackup, disaster.CreateBackup} {
		_, err = open(fs, scenario.cluster.ID)
		scenario.require(err != nil && strings.Contains(err.Error(), laterText), "err=%v, expected a refusal of %s", err, laterText)
	}
}

func TestRestoredClusterHasAtLeastTheVersionOfItsBackup(t *testing.T) {
	t.Parallel()
	for _, backupVersion := range []protocol.Version{0, 9, protocol.SupportedVersions.Max} {
		expected := max(backupVersion, protocol.SupportedVersions.Min)
		scenario := newScenario(t, Config{ShardCounts: []int{3}}, 1000)
		options := disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}
		scenario.require(scenario.updateBackup(disk.NewMemoryFS()).AddToOptions(scenario.cluster, &options) == nil, "the backup is unreadable")
		for index := range options.Sources {
			options.Sources[index].ClusterVersion = backupVersion
		}
		scenario.destroySite(0)
		scenario.restoreShards(options)
		for _, id := range scenario.cluster.ListNodes() {
			saved, err := storage.ReadAtomicFile(scenario.nodes[id].fs, "cluster-version")
			scenario.require(err == nil && protocol.Version(saved[0]) == expected, "backupVersion=%d: saved=%v err=%v, expected %d", backupVersion, saved, err, expected)
		}
		scenario.finish()
	}
}

// A cluster of one site has no off-site copy whose absence would show that a recovery is a restore.
func TestRecoveryOfEmptyNodesWithoutABackupSkipsTheNumberOfALostRecovery(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}, SkipsStateChecks: true}, 90)
	shards := scenario.cluster.ListShards()
	scenario.restoreShards(disaster.RecoverOptions{Shards: shards, IsForced: true})
	lostNumber := scenario.cluster.GetRecoveryNumber(0)
	scenario.require(lostNumber == 1, "recoveryNumber=%d on intact disks, expected 1", lostNumber)
	scenario.Destroy(initialVoters...)
	scenario.editCluster(func(cluster *topology.Cluster) { cluster.Recoveries = nil }) // As in the backup's file.
	scenario.startNodes(initialVoters)
	_, err := scenario.Recover(disaster.RecoverOptions{Shards: shards, AcceptsLoss: true})
	number := scenario.cluster.GetRecoveryNumber(0)
	scenario.require(err == nil && number > lostNumber, "recoveryNumber=%d err=%v, expected a number above lostNumber=%d", number, err, lostNumber)
}
