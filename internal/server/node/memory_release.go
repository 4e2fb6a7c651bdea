package node

import (
	"runtime/debug"
	"time"
)

// memoryReleaseInterval bounds the cost of the extra garbage collections.
const memoryReleaseInterval = 20 * time.Second

// releaseMemoryAfterCompactions runs until the node stops. An idle Go process would keep the heap of a deleted pool for minutes.
func (node *Node) releaseMemoryAfterCompactions() {
	var count, releasedCount uint64
	for node.runOnLoop(func() { count = node.engine.GetReplicaManager().GetCounters().Compactions }) {
		if count != releasedCount {
			releasedCount = count
			debug.FreeOSMemory()
		}
		time.Sleep(memoryReleaseInterval)
	}
}
