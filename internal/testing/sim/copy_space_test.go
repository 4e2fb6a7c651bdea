package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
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
