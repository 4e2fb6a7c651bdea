package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

func TestDeposedLeaderReportsNoOutdatedLengthToABackup(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 1000)
	deposed := scenario.cluster.GetPreferredLeader(0)
	readLength := protocol.Request{Operation: protocol.OperationRecoverShard, Query: &protocol.Query{Recovery: &protocol.RecoveryRequest{Step: protocol.RecoveryStepReadUpdate}}}
	scenario.RunFor(time.Second)
	scenario.Pause(deposed)
	scenario.RunFor(3 * time.Second)
	grant := scenario.submitOnce(deposed+1, makeGrant(scenario.cluster.FormatIDPrefix(0)+"late", 1))
	scenario.require(grant.Response.Code == protocol.CodeOK, "code=%d, expected a grant", grant.Response.Code)
	scenario.Partition([]topology.NodeID{deposed})
	read := scenario.Submit(deposed, readLength, nil)
	scenario.Resume(deposed)
	scenario.WaitForResponses(read)
	scenario.require(read.Response.Code != protocol.CodeOK, "the deposed leader responded with report=%+v", read.Response.Report)
}

// Each damage either fails the restore, or leaves the whole log.
func TestNoDamagedFileSilentlyShortensABackup(t *testing.T) {
	t.Parallel()
	scenario, fs := newScenario(t, Config{ShardCounts: []int{3}}, 1000), disk.NewMemoryFS()
	backup, err := disaster.CreateBackup(fs, scenario.cluster.ID)
	scenario.require(err == nil, "create: %v", err)
	shardBackup := scenario.newCoordinator().NewShardBackup(backup, 0)
	for range 3 {
		scenario.grantAtShard(0, 1)
		_, err = shardBackup.RunPass()
		scenario.require(err == nil, "pass: %v", err)
	}
	readLength := func(fs disk.FS) (length int64, err error) {
		backup, err := disaster.OpenBackup(fs, scenario.cluster.ID)
		if err != nil {
			return 0, err
		}
		sources, err := backup.ListSources(scenario.cluster, scenario.cluster.ListShards())
		for _, source := range sources {
			length += source.Log.Length
		}
		return length, err
	}
	expectedLength, err := readLength(fs.Clone())
	scenario.require(err == nil && expectedLength > 0, "length=%d err=%v", expectedLength, err)
	names, _ := fs.List()
	for _, name := range names {
		content, _ := storage.ReadFile(fs, name)
		check := func(damage string, offset int, apply func(disk.FS) error) {
			damaged := fs.Clone()
			scenario.require(apply(damaged) == nil, "file=%s: cannot apply damage=%s", name, damage)
			if length, err := readLength(damaged); err == nil && length != expectedLength || err != nil && !strings.Contains(err.Error(), strings.Split(name, ".")[0]) {
				t.Fatalf("file=%s damage=%s offset=%d: length=%d err=%v, expected length=%d or an error that names the file", name, damage, offset, length, err, expectedLength)
			}
		}
		check("removal", 0, func(fs disk.FS) error { return fs.Remove(name) })
		for offset := 0; offset < len(content); offset += 1 + len(content)/200 {
			check("truncation", offset, func(fs disk.FS) error {
				return storage.UseFile(fs, name, func(file disk.File) error { return file.Truncate(int64(offset)) })
			})
			check("bit flip", offset, func(fs disk.FS) error {
				return storage.UseFile(fs, name, func(file disk.File) error { return disk.WriteAndSync(file, []byte{content[offset] ^ 1}, int64(offset)) })
			})
		}
	}
}

// An earlier release's backup has the files of a holder.
func TestRestoreNeedsConsentOnlyIfTheLastFrameOfABackupIsDamaged(t *testing.T) {
	t.Parallel()
	for name, isDamaged := range map[string]bool{"intact": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const journalName = "copy-0-0-0.journal"
			scenario, fs := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 1000), disk.NewMemoryFS()
			scenario.grantRemotely()
			scenario.require(scenario.updateBackup(fs).Close() == nil, "the backup did not close")
			scenario.grantRemotely()
			holderFS := scenario.nodes[scenario.getHolder(0)].fs
			names, _ := holderFS.List()
			for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "copy-0-0-0.") }) {
				content, _ := storage.ReadFile(holderFS, name)
				if name == journalName && isDamaged {
					content[len(content)-disk.BlockSize+50] ^= 1
				}
				err := storage.UseFile(fs, name, func(file disk.File) error { return errors.Join(file.Truncate(0), disk.WriteAndSync(file, content, 0)) })
				scenario.require(err == nil, "file=%s: %v", name, err)
			}
			scenario.destroySite(0)
			scenario.destroySite(1)
			options := disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}
			backup, err := disaster.OpenBackup(fs, scenario.cluster.ID)
			scenario.require(err == nil && backup.AddToOptions(scenario.cluster, &options) == nil, "the backup is unreadable: err=%v", err)
			if isDamaged {
				scenario.expectConsentError(journalName, options)
				options.AcceptsLoss = true
			}
			_, err = scenario.Recover(options)
			scenario.require(err == nil, "recover: %v", err)
		})
	}
}
