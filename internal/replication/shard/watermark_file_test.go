package shard

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// Released versions keep the file's birth time after these bytes. At another offset, a copy of the file would go unnoticed.
func TestWatermarkSizeMatchesReleasedVersions(t *testing.T) {
	cluster := newTestCluster(3, 1, 3)
	cluster.Sites = append(cluster.Sites, topology.Site{ShardCount: 5}, topology.Site{ShardCount: 4, MapVersion: 1})
	cluster.AppendShards(0, 1)
	for isWitness, expected := range map[bool]string{false: `"" 384`, true: `" witness" 1024`} {
		if file, _ := locateWatermark(cluster, 0, isWitness); fmt.Sprintf("%q %d", file.FormatSuffix(), file.GetSize()) != expected {
			t.Errorf("suffix=%q size=%d, expected %s", file.FormatSuffix(), file.GetSize(), expected)
		}
	}
	if _, slotIndex := locateWatermark(cluster, topology.MakeShardID(1, 2), true); slotIndex != 5 {
		t.Errorf("slotIndex=%d, expected 5 as before the growth of site 0", slotIndex)
	}
}

func TestEachShardHasItsOwnWitnessWatermarkSlot(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		cluster, owners, sizes := &topology.Cluster{}, map[string]string{}, map[string]int{}
		for _, shardCount := range rapid.SliceOfN(rapid.IntRange(1, 5), 1, 3).Draw(t, "shardCounts") {
			cluster.Sites = append(cluster.Sites, topology.Site{ShardCount: shardCount})
		}
		checkSlot := func(shard topology.ShardID, isWitness bool) {
			file, slotIndex := locateWatermark(cluster, shard, isWitness)
			suffix, owner := file.FormatSuffix(), fmt.Sprint(shard, isWitness)
			slot := fmt.Sprintf("%s/%d", suffix, slotIndex)
			if previous, found := owners[slot]; found && previous != owner || sizes[suffix] != 0 && sizes[suffix] != file.GetSize() ||
				slotIndex >= file.slotCount || !slices.Contains(ListWatermarkFiles(cluster, 0), file) {
				t.Fatalf("owner=%q has slot=%q of file=%+v, after owners=%v and sizes=%v", owner, slot, file, owners, sizes)
			}
			owners[slot], sizes[suffix] = owner, file.GetSize()
		}
		for version := uint32(1); version < 8; version++ {
			for _, shard := range cluster.ListShards() {
				if checkSlot(shard, true); shard.GetSiteIndex() == 0 {
					checkSlot(shard, false)
				}
			}
			if expected := len(cluster.ListShards()) + cluster.Sites[0].ShardCount; len(owners) != expected {
				t.Fatalf("owners=%v, expected slotCount=%d, so a slot has moved", owners, expected)
			}
			if siteIndex := rapid.IntRange(0, len(cluster.Sites)).Draw(t, "siteIndex"); siteIndex == len(cluster.Sites) {
				cluster.Sites = append(cluster.Sites, topology.Site{ShardCount: 3, MapVersion: version})
			} else {
				site := &cluster.Sites[siteIndex]
				site.ShardCount, site.AddedShards = site.ShardCount+1, append(site.AddedShards, topology.AddedShard{MapVersion: version})
			}
		}
	})
}
