package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// Site 0 writes more records than the disks of site 1 can hold.
func TestCopiesDoNotUseTheDiskReserveOfTheirHolder(t *testing.T) {
	t.Parallel()
	const sizeBytes, roundCount, grantsPerShard = 1 << 20, 100, 20
	config := Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true, Tuning: shard.Tuning{CheckpointBytes: 64 << 10, RecordSegmentBytes: 16 << 10, ChunkBytes: 8 << 10}}
	scenario := newScenario(t, config, 100_000)
	holders := scenario.ListSiteNodes(1)
	for _, holder := range holders {
		scenario.Kill(holder)
		scenario.nodes[holder].fs.SetFaults(disk.Faults{SizeBytes: sizeBytes})
		scenario.Start(holder)
		scenario.WaitUntilReady()
	}
	for range roundCount {
		var grants []*Call
		for _, home := range scenario.listSiteShards(0) {
			for range grantsPerShard {
				grants = append(grants, scenario.SubmitUntilFinal(0, makeGrant(fmt.Sprintf("%s-%0230d", scenario.MakeHomedID(home), 0), 1), nil))
			}
		}
		scenario.WaitForResponses(grants...)
		scenario.RunFor(200 * time.Millisecond)
	}
	for _, holder := range holders {
		_, availableBytes, err := scenario.nodes[holder].fs.MeasureSpace()
		scenario.require(err == nil && availableBytes < sizeBytes/3, "holder=%v has availableBytes=%d err=%v, expected below sizeBytes/3", holder, availableBytes, err)
	}
	hold := makeGrant(scenario.MakeHomedID(topology.MakeShardID(1, 0)), 1)
	hold.TTLMillis = time.Minute.Milliseconds()
	scenario.expectCode(protocol.CodeOK, 1, hold)
}

// The disks fill after the copies have started, and less arrives than a journal holds.
func TestCopyJournalsDoNotGrowInTheDiskReserve(t *testing.T) {
	t.Parallel()
	const sizeBytes, maxGrowthBytes = 14 << 20, disk.BlockSize // The state files of empty copies.
	config := Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true, Tuning: shard.Tuning{CheckpointBytes: 32 << 20, RecordSegmentBytes: 64 << 20}}
	scenario := newScenario(t, config, 100_000)
	holders := scenario.ListSiteNodes(1)
	measureCopyBytes := func() (totalBytes int) {
		for _, holder := range holders {
			names, err := scenario.nodes[holder].fs.List()
			scenario.require(err == nil, "list the files: %v", err)
			for _, name := range names {
				if strings.HasPrefix(name, "copy-") {
					content, err := storage.ReadFile(scenario.nodes[holder].fs, name)
					scenario.require(err == nil, "read file=%s: %v", name, err)
					totalBytes += len(content)
				}
			}
		}
		return totalBytes
	}
	sendGrants := func(roundCount int) {
		for range roundCount {
			for _, home := range scenario.listSiteShards(0) {
				scenario.expectCode(protocol.CodeOK, 0, makeGrant(fmt.Sprintf("%s-%0230d", scenario.MakeHomedID(home), 0), 1))
			}
			scenario.RunFor(200 * time.Millisecond)
		}
	}
	for _, holder := range holders {
		scenario.Kill(holder)
		scenario.nodes[holder].fs.SetFaults(disk.Faults{SizeBytes: 1 << 30})
		scenario.Start(holder)
		scenario.WaitUntilReady()
	}
	sendGrants(50)
	for _, holder := range holders {
		scenario.nodes[holder].fs.SetFaults(disk.Faults{SizeBytes: sizeBytes})
	}
	sendGrants(25) // Each copy moves its journal to its records, once.
	initialBytes := measureCopyBytes()
	sendGrants(300)
	growthBytes := measureCopyBytes() - initialBytes
	scenario.require(initialBytes > 0 && growthBytes <= maxGrowthBytes, "the copies grew from initialBytes=%d by growthBytes=%d", initialBytes, growthBytes)
	for _, holder := range holders {
		scenario.nodes[holder].fs.SetFaults(disk.Faults{SizeBytes: 1 << 30})
	}
	scenario.RunFor(90 * time.Second) // Exceeds the holders' backoff.
	for _, home := range scenario.listSiteShards(0) {
		remote := makeGrant(scenario.MakeHomedID(home), 1)
		remote.IsRemote = true
		scenario.expectCode(protocol.CodeOK, 0, remote)
	}
}
