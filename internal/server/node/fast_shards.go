package node

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// SelectShards returns the result of engine.Engine.SelectShards, or the pool's broker if the node has stopped.
func (node *Node) SelectShards(pool string, count int) []topology.ShardID {
	var shards []topology.ShardID
	if !node.runOnLoop(func() { shards = node.engine.SelectShards(pool, count) }) {
		return slices.Repeat([]topology.ShardID{node.GetCluster().GetBroker(pool, node.config.Node.GetSiteIndex())}, count)
	}
	return shards
}
