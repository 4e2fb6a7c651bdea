package sim

import "github.com/escrowd/escrowd/internal/cluster/topology"

// MakeShardID returns an unused request id that names its home shard.
func (simulator *Simulator) MakeShardID(home topology.ShardID) string {
	return simulator.makePrefixedID(simulator.cluster.FormatIDPrefix(home))
}
