package node

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const diskSpaceInterval = 5 * time.Second

// watchDiskSpace runs until the node stops. A scrape reads only its last result, since a failed disk can block statfs.
func (node *Node) watchDiskSpace() {
	for node.runOnLoop(func() {}) {
		if sizeBytes, availableBytes, err := node.directory.MeasureSpace(); err == nil {
			node.diskSpace.Store(&protocol.DiskSpace{SizeBytes: sizeBytes, AvailableBytes: availableBytes})
		}
		time.Sleep(diskSpaceInterval)
	}
}
