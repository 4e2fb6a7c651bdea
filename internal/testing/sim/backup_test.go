package sim

import (
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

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
