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
