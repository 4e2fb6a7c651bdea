package node

import (
	"errors"
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// DefaultWatermarkDirectory is a tmpfs on Linux.
const DefaultWatermarkDirectory = "/dev/shm"

func formatWatermarkKey(cluster *topology.Cluster, id topology.NodeID) string {
	return fmt.Sprintf("%q %d", cluster.ID, id)
}

// RemoveWatermarks deletes the watermarks of a stopped cluster. Each node's next start then counts as a reboot.
func RemoveWatermarks(directory string, cluster *topology.Cluster) (err error) {
	for _, id := range cluster.ListNodes() {
		err = errors.Join(err, disk.RemoveBootMemory(directory, formatWatermarkKey(cluster, id)))
	}
	return err
}
