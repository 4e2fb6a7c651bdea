package disaster

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A leader that lacks protocol.Version9 would sell the units that SettleOptions.AssumesSold keeps off sale. Only the
// finalization of the upgrade excludes a rollback to such a build.

// planFinalization fails if the finalization would disconnect a running node. A node that is down, as in most disasters, does not
// prevent it: that learns the version from its peers, which reject it while it runs the previous release.
func (s *settlement) planFinalization() error {
	isFinalized := func(node topology.NodeID) bool { return s.nodes[node].ClusterVersion >= protocol.Version9 }
	if !s.options.AssumesSold || slices.ContainsFunc(s.listRespondingNodes(), isFinalized) {
		return nil
	}
	outdated := slices.DeleteFunc(s.listRespondingNodes(), func(node topology.NodeID) bool { return s.nodes[node].MaxClusterVersion >= protocol.Version9 })
	if len(outdated) > 0 {
		return fmt.Errorf("--assume-sold must finalize the upgrade to cluster_version=%d, because the previous release would sell the units that it keeps off sale. "+
			"But nodes=%s run that release; restart them with this one, or use --calls alone. Nothing was settled", protocol.Version9, s.formatNodes(outdated))
	}
	if s.result.FinalizesUpgrade = true; s.options.AnnounceFinalization != nil {
		s.options.AnnounceFinalization()
	}
	return nil
}

func (s *settlement) finalizeUpgrade() error {
	if !s.result.FinalizesUpgrade {
		return nil
	}
	return s.raiseClusterVersion(protocol.Version9)
}
