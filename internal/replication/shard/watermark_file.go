package shard

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// WatermarkFile identifies an array of watermark slots. Growth only adds files. It must not resize one, whose birth time
// follows the slots and reveals a restored copy, nor move a slot, which would give a shard another's commit point.
type WatermarkFile struct {
	// isWitness distinguishes the watermarks of witness records from those of the node's replicas.
	isWitness bool
	// isAddition is false for the shards of map version 0. The others are in files of the site at siteIndex, from firstShardIndex on.
	isAddition                 bool
	siteIndex, firstShardIndex int
	slotCount                  int
	// recoveryNumber, unless it is 0, selects the file of the incarnations that one recovery began.
	recoveryNumber uint32
}

// GetSize returns the number of bytes of the slots.
func (file WatermarkFile) GetSize() int { return file.slotCount * watermarkSlotSize }

// FormatSuffix returns the text that distinguishes the file from the node's others. It must not change between releases.
func (file WatermarkFile) FormatSuffix() (suffix string) {
	if file.isWitness {
		suffix = " witness"
	}
	if file.isAddition {
		suffix += fmt.Sprintf(" site=%d first=%d count=%d", file.siteIndex, file.firstShardIndex, file.slotCount)
	}
	if file.recoveryNumber > 0 {
		suffix += fmt.Sprintf(" recovery=%d count=%d", file.recoveryNumber, file.slotCount)
	}
	return suffix
}

// locateWatermark returns the slot of a shard that cluster lists. Only the shards of a node's site have one without isWitness.
func locateWatermark(cluster *topology.Cluster, shard topology.ShardID, isWitness bool) (file WatermarkFile, slotIndex int) {
	if number := cluster.GetRecoveryNumber(shard); number > 0 {
		shards := cluster.Recoveries[number-1].Shards
		slotIndex = slices.IndexFunc(shards, func(recovered topology.RecoveredShard) bool { return recovered.Shard == shard })
		return WatermarkFile{isWitness: isWitness, slotCount: len(shards), recoveryNumber: number}, slotIndex
	}
	initialCount := cluster.Sites[shard.GetSiteIndex()].GetInitialShardCount()
	file, slotIndex = WatermarkFile{isWitness: isWitness, slotCount: initialCount}, shard.GetIndex()
	switch {
	case cluster.GetShardMapVersion(shard) > 0:
		file.isAddition, file.siteIndex = true, shard.GetSiteIndex()
		if slotIndex >= initialCount {
			file.firstShardIndex, file.slotCount = initialCount, topology.MaxAddedShardCount
		}
	case isWitness:
		file.slotCount = 0
		for siteIndex := range cluster.GetInitialSiteCount() {
			if siteIndex == shard.GetSiteIndex() {
				slotIndex += file.slotCount
			}
			file.slotCount += cluster.Sites[siteIndex].GetInitialShardCount()
		}
	}
	return file, slotIndex - file.firstShardIndex
}

// ListWatermarkFiles returns the files that node needs in cluster. The first is that of its site's initial replicas.
func ListWatermarkFiles(cluster *topology.Cluster, node topology.NodeID) (files []WatermarkFile) {
	for _, isWitness := range []bool{false, true} {
		for _, shard := range cluster.ListShards() {
			if file, _ := locateWatermark(cluster, shard, isWitness); isWitness || shard.GetSiteIndex() == node.GetSiteIndex() {
				if !slices.Contains(files, file) {
					files = append(files, file)
				}
			}
		}
	}
	return files
}

// openWatermarkFiles follows each change of the layout.
func (m *ReplicaManager) openWatermarkFiles() (err error) {
	for _, file := range ListWatermarkFiles(m.config.Cluster, m.config.Node) {
		if m.watermarkFiles[file], err = m.config.OpenWatermarks(file); err != nil {
			return fmt.Errorf("open a watermark file of size=%d: %w", file.GetSize(), err)
		}
	}
	return nil
}

func (m *ReplicaManager) getWatermarkSlot(shard topology.ShardID) []byte {
	return m.getSlot(locateWatermark(m.config.Cluster, shard, false))
}

func (m *ReplicaManager) getWitnessWatermarkSlot(shard topology.ShardID) []byte {
	return m.getSlot(locateWatermark(m.config.Cluster, shard, true))
}

func (m *ReplicaManager) getSlot(file WatermarkFile, slotIndex int) []byte {
	return m.watermarkFiles[file][slotIndex*watermarkSlotSize:][:watermarkSlotSize]
}

// MemoryWatermarks holds the watermarks of one boot of a simulated machine.
type MemoryWatermarks map[WatermarkFile][]byte

// Open implements Config.OpenWatermarks.
func (files MemoryWatermarks) Open(file WatermarkFile) ([]byte, error) {
	if files[file] == nil {
		files[file] = make([]byte, file.GetSize())
	}
	return files[file], nil
}

// Clone returns a snapshot.
func (files MemoryWatermarks) Clone() MemoryWatermarks {
	snapshot := MemoryWatermarks{}
	for file, slots := range files {
		snapshot[file] = slices.Clone(slots)
	}
	return snapshot
}
