package disaster

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Source is a record log that a new incarnation can inherit. The zero value is an empty one.
type Source struct {
	Log protocol.StoredLog
	// Node holds the log, unless ReadChunk is set.
	Node topology.NodeID
	// ReadChunk is like recordlog.Store.ReadRaw. A chunk must not exceed 512 KiB.
	ReadChunk func(length int64, checksum uint32) ([]byte, error)
}

// selectSource returns the longest log of the shard's latest retired incarnation that has one.
func (c *Coordinator) selectSource(shard topology.ShardID, extraSources []Source) (*Source, error) { //nolint:unparam // Copies add refusals.
	sources := slices.Clone(extraSources)
	for _, node := range c.listRespondingNodes() {
		for _, log := range c.nodes[node].Logs {
			sources = append(sources, Source{Log: log, Node: node})
		}
	}
	sources = slices.DeleteFunc(sources, func(source Source) bool {
		return source.Log.Shard != shard || source.Log.RecoveryNumber >= c.Cluster.GetRecoveryNumber(shard)
	})
	return new(slices.MaxFunc(append(sources, Source{}), func(left, right Source) int {
		return cmp.Or(cmp.Compare(left.Log.RecoveryNumber, right.Log.RecoveryNumber), cmp.Compare(left.Log.Length, right.Log.Length))
	})), nil
}
