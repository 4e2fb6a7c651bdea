package disaster

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A leader that lacks protocol.Version9 would sell the units that SettleOptions.AssumesSold keeps off sale. Only the
// finalization of the upgrade excludes a rollback to such a build.

// planFinalization fails unless the upgrade is finalized, or every node can take part.
func (s *settlement) planFinalization() error {
	isFinalized := func(node topology.NodeID) bool { return s.nodes[node].ClusterVersion >= protocol.Version9 }
	if !s.options.AssumesSold || slices.ContainsFunc(s.listRespondingNodes(), isFinalized) {
		return nil
	}
	blocking := slices.DeleteFunc(s.Cluster.ListNodes(), func(node topology.NodeID) bool {
		return s.Cluster.GetNode(node).IsRemoved() || s.nodes[node] != nil && s.nodes[node].MaxClusterVersion >= protocol.Version9
	})
	if s.result.FinalizesUpgrade = true; len(blocking) > 0 {
		return fmt.Errorf("--assume-sold must finalize the upgrade to cluster_version=%d, because the previous release would sell the units that it keeps off sale. "+
			"But nodes=%s do not respond, or run that release; start, replace or upgrade them. Nothing was settled", protocol.Version9, s.formatNodes(blocking))
	}
	return nil
}

func (s *settlement) finalizeUpgrade() error {
	if !s.result.FinalizesUpgrade {
		return nil
	}
	return s.raiseClusterVersion(protocol.Version9)
}
