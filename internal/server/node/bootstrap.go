package node

import "github.com/escrowd/escrowd/internal/cluster/topology"

// Bootstrap takes one step toward creating a new cluster's shards, and returns the problems of those that remain.
func (node *Node) Bootstrap(isAddedOnly bool) (problems map[topology.ShardID]string, err error) {
	err = errStopped
	node.runOnLoop(func() { problems, err = node.engine.GetReplicaManager().Bootstrap(isAddedOnly), nil })
	return problems, err
}
