package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

func (scenario *scenario) getWallTime() time.Time {
	return time.UnixMilli((wallEpoch + scenario.now).Milliseconds())
}

// getKnownUntil runs the recovery of shard 0 and a repeat without flags, which must agree.
func (scenario *scenario) getKnownUntil(options disaster.RecoverOptions) time.Time {
	scenario.t.Helper()
	options.Shards = scenario.listSiteShards(0)
	first, err := scenario.Recover(options)
	scenario.require(err == nil, "recover: %v", err)
	scenario.RunFor(5 * time.Second)
	repeated, err := scenario.Recover(disaster.RecoverOptions{Shards: options.Shards})
	scenario.require(err == nil && repeated[0] == first[0], "the repeat has results=%+v error=%v, expected %+v", repeated, err, first)
	return first[0].KnownUntil
}

func TestKnownUntilIsUnknownAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	for _, isFlagRepeated := range []bool{true, false} {
		t.Run(fmt.Sprint("isFlagRepeated=", isFlagRepeated), func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 90)
			scenario.grantAtShard(0, 1)
			if !isFlagRepeated { // The first run ends once it has saved the recovery.
				scenario.editCluster(func(cluster *topology.Cluster) {
					next, err := cluster.AppendRecovery(scenario.listSiteShards(0), func(topology.NodeID) bool { return true })
					scenario.require(err == nil, "append: %v", err)
					cluster.Recoveries, scenario.loss.isPending = next.Recoveries, true
				})
			}
			knownUntil := scenario.getKnownUntil(disaster.RecoverOptions{IsForced: isFlagRepeated})
			scenario.require(knownUntil.IsZero(), "knownUntil=%v, expected an unknown time", knownUntil)

			scenario.RunFor(2 * time.Second)
			scenario.destroySite(0)
			knownUntil = scenario.getKnownUntil(disaster.RecoverOptions{})
			scenario.require(knownUntil.IsZero(), "knownUntil=%v after a second loss without a settlement, expected an unknown time", knownUntil)
		})
	}
}

func TestKnownUntilOfAShardWithoutRecordsPrecedesItsLostWrites(t *testing.T) {
	t.Parallel()
	scenario := newEmptyScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true})
	scenario.RunFor(2 * witnessDelay)
	heal, lostAt := scenario.Partition(scenario.ListSiteNodes(0)), scenario.getWallTime()
	scenario.recordWrite(0, makeCancel(scenario.MakeShardID(0)))
	scenario.RunFor(10 * time.Second)
	scenario.destroySite(0)
	heal()
	knownUntil := scenario.getKnownUntil(disaster.RecoverOptions{})
	scenario.require(!knownUntil.After(lostAt) && knownUntil.After(lostAt.Add(-time.Minute)), "knownUntil=%v, and a cancel was lost at %v", knownUntil, lostAt)
}

func TestKnownUntilIsUnknownIfTheRecoveryNeededConsent(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 4}}, 90)
	scenario.grantAtShard(0, 1)
	options := scenario.grantAfterBackup()
	holder := scenario.getHolder(0)
	scenario.destroySite(0)
	scenario.replaceDisk(holder)
	options.AcceptsLoss = true
	knownUntil := scenario.getKnownUntil(options)
	scenario.require(knownUntil.IsZero(), "knownUntil=%v, expected an unknown time", knownUntil)
}

func TestKnownUntilPrecedesLostWritesAlthoughAClockWasAhead(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		offset                                   time.Duration
		isCorrected, restartsHolder, expectsTime bool
	}{
		"still ahead":                   {offset: time.Hour, expectsTime: true},
		"ahead by less than the outage": {offset: 8 * time.Second, expectsTime: true},
		"corrected":                     {offset: 8 * time.Second, isCorrected: true, expectsTime: true},
		"ahead, and holder restarted":   {offset: 8 * time.Second, restartsHolder: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 90)
			grantWithOffset := func(offset time.Duration) {
				for _, id := range scenario.ListSiteNodes(0) {
					scenario.SetWallOffset(id, offset)
				}
				scenario.grantAtShard(0, 1)
			}
			if grantWithOffset(test.offset); test.isCorrected {
				grantWithOffset(0)
			}
			holder := scenario.getHolder(0)
			heal, lostAt := scenario.Partition(scenario.ListSiteNodes(0)), scenario.getWallTime()
			scenario.grantAtShard(0, 1)
			scenario.RunFor(10 * time.Second)
			scenario.destroySite(0)
			if heal(); test.restartsHolder {
				scenario.Kill(holder)
				scenario.Start(holder)
			}
			knownUntil := scenario.getKnownUntil(disaster.RecoverOptions{})
			scenario.require(!knownUntil.After(lostAt) && knownUntil.After(lostAt.Add(-2*time.Second)) == test.expectsTime, "knownUntil=%v, and a grant was lost at %v", knownUntil, lostAt)
		})
	}
}

func TestKnownUntilOfABackupPrecedesLostWritesAlthoughAClockWasAhead(t *testing.T) {
	t.Parallel()
	scenario, fs := newScenario(t, Config{ShardCounts: []int{3}}, 90), disk.NewMemoryFS()
	for _, id := range scenario.ListSiteNodes(0) {
		scenario.SetWallOffset(id, 8*time.Second)
	}
	scenario.grantAtShard(0, 1)
	scenario.require(scenario.updateBackup(fs).Close() == nil, "the backup did not close")
	lostAt := scenario.getWallTime()
	scenario.grantAtShard(0, 1)
	scenario.RunFor(10 * time.Second)
	scenario.destroySite(0)
	backup, err := disaster.OpenBackup(fs, scenario.cluster.ID)
	scenario.require(err == nil, "open: %v", err)
	sources, err := backup.ListSources(scenario.cluster, scenario.listSiteShards(0))
	scenario.require(err == nil, "list: %v", err)
	knownUntil := scenario.getKnownUntil(disaster.RecoverOptions{Sources: sources})
	scenario.require(!knownUntil.After(lostAt) && knownUntil.After(lostAt.Add(-time.Second)), "knownUntil=%v, and a grant was lost at %v", knownUntil, lostAt)
}

func TestKnownUntilOfAReplicaPrecedesLostWritesAlthoughAClockWasAhead(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isLeader, restartsSurvivor bool }{"follower": {}, "leader": {isLeader: true}, "restarted": {restartsSurvivor: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const offset = 2 * time.Minute
			scenario := newScenario(t, Config{ShardCounts: []int{3}}, 90)
			survivor, lostNodes := initialVoters[2], initialVoters[:2]
			if test.isLeader {
				survivor, lostNodes = initialVoters[0], initialVoters[1:]
			}
			for _, id := range initialVoters {
				scenario.SetWallOffset(id, offset)
			}
			scenario.grantAtShard(0, 1)
			scenario.RunFor(time.Second)
			heal, lostAt := scenario.Partition(lostNodes), scenario.getWallTime()
			scenario.RunFor(2 * time.Second)
			scenario.grantAtShard(0, 1)
			scenario.Destroy(lostNodes...)
			heal()
			for _, id := range initialVoters {
				scenario.SetWallOffset(id, 0)
			}
			if scenario.RunFor(offset); test.restartsSurvivor {
				scenario.Kill(survivor)
				scenario.Start(survivor)
			}
			scenario.startNodes(lostNodes)
			knownUntil := scenario.getKnownUntil(disaster.RecoverOptions{})
			scenario.require(!knownUntil.After(lostAt) && knownUntil.After(lostAt.Add(-2*time.Second)) != test.restartsSurvivor, "knownUntil=%v, and a grant was lost after %v", knownUntil, lostAt)
		})
	}
}

// The sources of an earlier release's backup have no time of their last pass.
func TestKnownUntilOfABackupWithoutATimeIsUnknown(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 90)
	scenario.grantAtShard(0, 1)
	sources, err := scenario.updateBackup(disk.NewMemoryFS()).ListSources(scenario.cluster, scenario.listSiteShards(0))
	scenario.require(err == nil, "list: %v", err)
	for index, source := range sources {
		sources[index] = disaster.Source{Log: source.Log, ReadChunk: source.ReadChunk}
	}
	scenario.destroySite(0)
	knownUntil := scenario.getKnownUntil(disaster.RecoverOptions{Sources: sources})
	scenario.require(knownUntil.IsZero(), "knownUntil=%v, expected an unknown time", knownUntil)
}
