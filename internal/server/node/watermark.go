package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// DefaultWatermarkDirectory is a tmpfs on Linux.
const DefaultWatermarkDirectory = "/dev/shm"

const (
	watermarkCheckInterval = time.Second
	witnessKeySuffix       = " witness"
)

func formatWatermarkKey(cluster *topology.Cluster, id topology.NodeID) string {
	return fmt.Sprintf("%q %d", cluster.ID, id)
}

func (node *Node) openWatermarks() (err error) {
	config := &node.config
	key, size := formatWatermarkKey(config.Cluster, config.Node), shard.GetWatermarkSize(config.Cluster, config.Node)
	if node.watermarks, err = disk.OpenBootMemory(config.WatermarkDirectory, key, size); err != nil {
		return err
	}
	if node.witnessWatermarks, err = disk.OpenBootMemory(config.WatermarkDirectory, key+witnessKeySuffix, shard.GetWitnessWatermarkSize(config.Cluster)); err != nil {
		return errors.Join(err, node.watermarks.Close())
	}
	hasWatermark := slices.ContainsFunc(node.watermarks.Bytes, func(value byte) bool { return value != 0 })
	if names, _ := node.directory.List(); len(names) > 0 && !hasWatermark { // The engine reports an error of List.
		config.Logger.Warn("found no watermark, so this start counts as a reboot; unless it is one, --watermark-dir must be a tmpfs that outlives the process",
			"watermark_directory", config.WatermarkDirectory)
	}
	return nil
}

// keepWatermarkFile undoes a deletion of the file, such as by systemd's RemoveIPC, until the node stops.
func (node *Node) keepWatermarkFile() {
	var wasDeleted, isErrorLogged bool
	var err error
	for node.runOnLoop(func() { wasDeleted, err = node.restoreWatermarkFiles() }) {
		if err != nil && !isErrorLogged {
			node.config.Logger.Error("cannot restore the watermark file, so the next start will count as a reboot", "error", err)
		} else if err == nil && wasDeleted {
			node.config.Logger.Warn("restored the watermark file, which had been deleted", "watermark_directory", node.config.WatermarkDirectory)
		}
		isErrorLogged = err != nil
		time.Sleep(watermarkCheckInterval)
	}
}

func (node *Node) restoreWatermarkFiles() (wasDeleted bool, err error) {
	wasDeleted, err = node.watermarks.RestoreFile()
	wasWitnessFileDeleted, witnessErr := node.witnessWatermarks.RestoreFile()
	return wasDeleted || wasWitnessFileDeleted, errors.Join(err, witnessErr)
}

// RemoveWatermarks deletes the watermarks of a stopped cluster. Each node's next start then counts as a reboot.
func RemoveWatermarks(directory string, cluster *topology.Cluster) (err error) {
	for _, id := range cluster.ListNodes() {
		key := formatWatermarkKey(cluster, id)
		err = errors.Join(err, disk.RemoveBootMemory(directory, key), disk.RemoveBootMemory(directory, key+witnessKeySuffix))
	}
	return err
}
