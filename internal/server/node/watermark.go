package node

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// DefaultWatermarkDirectory is a tmpfs on Linux.
const DefaultWatermarkDirectory = "/dev/shm"

const watermarkCheckInterval = time.Second

func formatWatermarkKey(cluster *topology.Cluster, id topology.NodeID, file shard.WatermarkFile) string {
	return fmt.Sprintf("%q %d%s", cluster.ID, id, file.FormatSuffix())
}

func (node *Node) openWatermarks() error {
	config, hasWatermark := &node.config, false
	node.watermarks = map[shard.WatermarkFile]*disk.BootMemory{}
	for _, file := range shard.ListWatermarkFiles(config.Cluster, config.Node) {
		slots, err := node.openWatermarkFile(file)
		if err != nil {
			return errors.Join(err, node.closeWatermarks())
		}
		hasWatermark = hasWatermark || slices.Max(slots) != 0
	}
	if err := node.clockJumps.openMemory(config); err != nil {
		return errors.Join(err, node.closeWatermarks())
	}
	if !disk.IsInMemory(config.WatermarkDirectory) {
		config.Logger.Warn("--watermark-dir is not in a tmpfs, so every start counts as a reboot", "watermark_directory", config.WatermarkDirectory)
	} else if names, _ := node.directory.List(); len(names) > 0 && !hasWatermark { // The engine reports an error of List.
		config.Logger.Warn("found no watermark, so this start counts as a reboot; unless it is one, --watermark-dir must be a tmpfs that outlives the process",
			"watermark_directory", config.WatermarkDirectory)
	}
	return nil
}

// openWatermarkFile implements shard.Config.OpenWatermarks.
func (node *Node) openWatermarkFile(file shard.WatermarkFile) ([]byte, error) {
	if config := &node.config; node.watermarks[file] == nil {
		memory, err := disk.OpenBootMemory(config.WatermarkDirectory, formatWatermarkKey(config.Cluster, config.Node, file), file.GetSize())
		if err != nil {
			return nil, err
		}
		node.watermarks[file] = memory
	}
	return node.watermarks[file].Bytes, nil
}

func (node *Node) listBootMemories() []*disk.BootMemory {
	memories := slices.Collect(maps.Values(node.watermarks))
	if node.clockJumps.memory != nil {
		memories = append(memories, node.clockJumps.memory)
	}
	return memories
}

func (node *Node) closeWatermarks() (err error) {
	for _, memory := range node.listBootMemories() {
		err = errors.Join(err, memory.Close())
	}
	return err
}

// keepWatermarkFile undoes a deletion of the file, such as by systemd's RemoveIPC, until the node stops. It also ends
// the doubt of a clock jump once every replica has recovered.
func (node *Node) keepWatermarkFile() {
	var wasDeleted, isErrorLogged bool
	var err error
	for node.runOnLoop(func() {
		node.clockJumps.hasJumped = node.clockJumps.hasJumped && node.hasUnprovenReplica()
		wasDeleted, err = node.restoreWatermarkFiles()
	}) {
		if err != nil && !isErrorLogged {
			node.config.Logger.Error("cannot restore the watermark file, so the next start will count as a reboot", "error", err)
		} else if err == nil && wasDeleted {
			node.config.Logger.Warn("restored the watermark file, which had been deleted", "watermark_directory", node.config.WatermarkDirectory)
		}
		isErrorLogged = err != nil
		time.Sleep(watermarkCheckInterval)
	}
}

func (node *Node) hasUnprovenReplica() bool {
	return slices.ContainsFunc(node.engine.GetReplicaManager().GetStatus(), func(status shard.ReplicaStatus) bool { return !status.IsProven })
}

func (node *Node) restoreWatermarkFiles() (wasDeleted bool, err error) {
	for _, memory := range node.listBootMemories() {
		wasFileDeleted, fileErr := memory.RestoreFile()
		wasDeleted, err = wasDeleted || wasFileDeleted, errors.Join(err, fileErr)
	}
	return wasDeleted, err
}

// RemoveWatermarks deletes the watermarks of a stopped cluster. Each node's next start then counts as a reboot.
func RemoveWatermarks(directory string, cluster *topology.Cluster) (err error) {
	for _, id := range cluster.ListNodes() {
		err = errors.Join(err, disk.RemoveBootMemory(directory, formatClockKey(cluster, id)))
		for _, file := range shard.ListWatermarkFiles(cluster, id) {
			err = errors.Join(err, disk.RemoveBootMemory(directory, formatWatermarkKey(cluster, id, file)))
		}
	}
	return err
}
