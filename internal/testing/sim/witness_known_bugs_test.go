package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-damaged-holder-journal.md.
func TestKnownBugDamagedEndOfAHoldersJournalLosesRemotelyDurableGrants(t *testing.T) {
	t.Parallel()
	for name, applyDamage := range map[string]func(file disk.File, journal []byte) error{
		"truncation": func(file disk.File, journal []byte) error { return file.Truncate(int64(len(journal) - disk.BlockSize)) },
		"last frame": func(file disk.File, journal []byte) error {
			offset := len(journal) - disk.BlockSize
			return disk.WriteAndSync(file, []byte{journal[offset] ^ 1}, int64(offset))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, lossSymptom, func(t *testing.T) {
				const fileName = "copy-0-0-0.journal"
				scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 1000)
				options, holder := scenario.grantAfterBackup(), scenario.getHolder(0)
				grant := scenario.expectCode(protocol.CodeOK, 0, makeRemote(makeGrant(scenario.MakeHomedID(0), 1)))
				scenario.destroySite(0)
				scenario.Kill(holder)
				fs := scenario.nodes[holder].fs
				journal, err := storage.ReadFile(fs, fileName)
				scenario.require(err == nil, "read: %v", err)
				err = storage.UseFile(fs, fileName, func(file disk.File) error { return applyDamage(file, journal) })
				scenario.require(err == nil, "write: %v", err)
				scenario.Start(holder)
				scenario.restoreShards(options)
				scenario.requireNoLoss(0, grant)
			})
		})
	}
}

// Only the holder, which is no witness, has the lost grant. It is reachable, but sends its notice only after a minute.
// See journal/bug-restored-site-ignores-off-site-copy.md.
func TestKnownBugRestoredShardServesUntilItsHolderResponds(t *testing.T) {
	expectScenarioFailure(t, lossSymptom, []int{3, 6}, func(scenario *scenario) {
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
		scenario.requireNoLoss(0, grant)
	})
}

// See journal/bug-restored-witnesses-outvote-an-intact-one.md.
func TestKnownBugSiteRebootWaitsForOneStoppedRemoteWitness(t *testing.T) {
	expectScenarioFailure(t, "waiting for witnesses=[s2-0]", []int{3, 3, 3}, func(scenario *scenario) {
		scenario.Kill(topology.MakeNodeID(2, 0))
		scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
		scenario.startNodes(initialVoters)
		scenario.WaitForCommits("every voter runs on an intact disk, and only one remote node is down", 0)
	})
}

func TestKnownBugSiteRebootWaitsForOneOfTwoWitnessSites(t *testing.T) {
	expectScenarioFailure(t, "waiting for witnesses=[s2-0", []int{3, 3, 3}, func(scenario *scenario) {
		scenario.Partition(scenario.ListSiteNodes(2))
		scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
		scenario.startNodes(initialVoters)
		scenario.WaitForCommits("every voter runs on an intact disk, and site 1 is reachable", 0)
	})
}

func TestKnownBugRebootOfAnOnlyReplicaWaitsForAStoppedWitness(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "waiting for witnesses=[s0-1]", func(t *testing.T) {
		scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, ReplicaCount: 1}, 9000)
		scenario.grantAndWaitForReports()
		scenario.Kill(1)
		scenario.Crash(0)
		scenario.Start(0)
		scenario.WaitForCommits("the only voter runs on an intact disk", 0)
	})
}

// The added site can hold the copy, but has no witness of an earlier shard.
func TestKnownBugRemotelyDurableWriteIgnoresAnAddedSite(t *testing.T) {
	expectScenarioFailure(t, "-> copy_unreachable", []int{3, 3}, func(scenario *scenario) {
		scenario.AddSite(3)
		scenario.finishGrowth()
		scenario.stopAndBackUp((*Simulator).Kill, scenario.ListSiteNodes(1))
		scenario.grantAtShard(0, 1)
		scenario.RunFor(20 * time.Second)
		grant := scenario.submitOnce(0, makeRemote(makeGrant(scenario.MakeHomedID(0), 1)))
		scenario.require(grant.Response.Code == protocol.CodeOK, "%v, expected a grant", grant)
	})
}

// The next holder starts from an empty log.
func TestKnownBugRemotelyDurableWriteFailsWhileALogIsResent(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "-> copy_unreachable", func(t *testing.T) {
		const bytesPerSecond = 256 << 10
		scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, HasLongNames: true, SkipsStateChecks: true}, 1_000_000)
		scenario.growLog(3000)
		scenario.Kill(scenario.getHolder(0))
		scenario.limitUplink(bytesPerSecond)
		grant := scenario.submitOnce(0, makeRemote(makeGrant(scenario.MakeHomedID(0), 1)))
		scenario.require(grant.Response.Code == protocol.CodeOK, "%v, expected a grant", grant)
	})
}
