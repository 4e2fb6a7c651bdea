package topology

import "fmt"

// FormatNode returns a node's name. It also names a node that its peers know but this layout does not yet.
func (cluster *Cluster) FormatNode(id NodeID) string {
	if node := cluster.GetNode(id); node != nil {
		return node.Name
	}
	return fmt.Sprintf("unknown-%d-%d", id.GetSiteIndex(), id.GetIndex())
}
