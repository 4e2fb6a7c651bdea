package node

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// SelectShards returns the result of engine.Engine.SelectShards, or the pool's broker if the loop does not respond.
func (node *Node) SelectShards(pool string, count int) []topology.ShardID {
	shards, hasResult := queryLoop(node, func() []topology.ShardID { return node.engine.SelectShards(pool, count) })
	if !hasResult {
		return slices.Repeat([]topology.ShardID{node.GetCluster().GetBroker(pool, node.config.Node.GetSiteIndex())}, count)
	}
	return shards
}

// minOneCoreLoad makes clients use about 40 shards.
const minOneCoreLoad = 3

// adjustLoad lets a shard take more requests before clients use further shards. But if the kernel's network and disk work
// competes for the machine's only core, few busy shards have a longer p99 than many. See journal/active-shards.md.
func adjustLoad(load uint8, coreCount int) uint8 {
	if coreCount == 1 {
		return max(load, minOneCoreLoad)
	}
	return max(load, 1) - 1
}
