package topology

// IsRemoved reports whether an operator has removed the node. Its entry stays in the layout, drained
// and without addresses, because a node's id is its index in the site.
func (node *Node) IsRemoved() bool { return node.Drained && node.PeerAddress == "" }
