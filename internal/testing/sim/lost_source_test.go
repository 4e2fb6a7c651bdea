package sim

import (
	"errors"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// The backup becomes unreadable at the digest of its last batch, and no other source exists.
func TestRecoveryInheritsTheWholeBatchesOfASourceThatFailed(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}, SkipsStateChecks: true}, 90)
	inherited := scenario.grantAtShard(0, 1)
	lost := scenario.grantAtShard(0, 2)
	options := disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}
	scenario.require(scenario.updateBackup(disk.NewMemoryFS()).AddToOptions(scenario.cluster, &options) == nil, "the backup is unreadable")
	errUnreadable, readChunk, logLength := errors.New("unreadable"), options.Sources[0].ReadChunk, options.Sources[0].Log.Length
	options.Sources[0].ReadChunk = func(length int64, checksum uint32) ([]byte, error) {
		if length > 0 {
			return nil, errUnreadable
		}
		chunk, err := readChunk(length, checksum)
		for maxLength := logLength; ; maxLength-- {
			if prefix, _ := recordlog.TrimChunk(chunk, maxLength); prefix.Length < logLength {
				return prefix.Chunk, err
			}
		}
	}
	scenario.destroySite(0)
	_, err := scenario.Recover(options)
	scenario.require(errors.Is(err, errUnreadable), "err=%v, expected that of the backup", err)

	options.Sources, options.AcceptsLoss = options.Sources[1:], true
	results, err := scenario.Recover(options)
	scenario.require(err == nil && results[0].KnownUntil.IsZero(), "results=%+v err=%v", results, err)
	scenario.require(scenario.expectCode(protocol.CodeOK, 0, inherited.Request).Response.Replayed, "the grant of the whole batch was not inherited")
	repeat := scenario.submitOnce(0, lost.Request)
	scenario.require(repeat.Response.Code == protocol.CodeRecovering, "%v, expected no record of the incomplete batch", repeat)
	scenario.settleFromHistory()
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 87))
}

func TestRecoveryNeedsConsentToGiveUpASourceThatItHasBegun(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}, SkipsStateChecks: true}, 90)
	older, newer := disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}, disaster.RecoverOptions{Shards: scenario.cluster.ListShards()}
	scenario.require(scenario.updateBackup(disk.NewMemoryFS()).AddToOptions(scenario.cluster, &older) == nil, "the backup is unreadable")
	grant := scenario.grantAtShard(0, 1)
	scenario.require(scenario.updateBackup(disk.NewMemoryFS()).AddToOptions(scenario.cluster, &newer) == nil, "the backup is unreadable")
	interrupted := newer
	interrupted.Sources = append([]disaster.Source(nil), newer.Sources...)
	interrupted.Sources[0].Log.Length++ // The command copies every record, and then fails.
	interrupted.Sources[0].ReadChunk = func(length int64, checksum uint32) ([]byte, error) {
		if length > 0 {
			return nil, errInterrupted
		}
		return newer.Sources[0].ReadChunk(length, checksum)
	}
	scenario.destroySite(0)
	_, err := scenario.Recover(interrupted)
	scenario.require(errors.Is(err, errInterrupted), "err=%v, expected an interruption", err)
	recoveryCount := scenario.cluster.CountRecoveries()
	scenario.expectConsentError("has begun to inherit", older)
	scenario.restoreShards(newer)
	scenario.require(scenario.cluster.CountRecoveries() == recoveryCount, "recoveryCount=%d, expected %d", scenario.cluster.CountRecoveries(), recoveryCount)
	scenario.requireNoLoss(0, grant)
}
