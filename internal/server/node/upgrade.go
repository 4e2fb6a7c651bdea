package node

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// RaiseClusterVersion is irreversible, and spreads to every node. All of them must support version.
func (node *Node) RaiseClusterVersion(version protocol.Version) {
	node.runOnLoop(func() { node.engine.RaiseClusterVersion(version) })
}

func (node *Node) getClusterVersion() protocol.Version {
	return node.openedEngine.Load().GetClusterVersion()
}
