package shard

import (
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// Vouch ends a recovering replica's wait for unresponsive voters or witnesses, on the operator's word that they know
// of nothing which the responding voters lack. If they do, those batches are lost. It returns an error, and changes
// nothing, if the responding voters could not elect a leader.
func (m *ReplicaManager) Vouch(shard topology.ShardID) error {
	r := m.findReplica(shard)
	if r == nil || r.recovery.Phase > recovery.PhaseDiverged {
		return fmt.Errorf("this node has no replica of shard=%s", m.config.Cluster.FormatShard(shard))
	}
	if err := r.checkVouch(); err != nil {
		return m.wrapShardError(shard, err)
	}
	r.logger.Warn("an operator vouched for this disk", "problem", r.describeProblem())
	r.adoptResponses(r.recovery.FindLongestLog(r.recovery.IsResponding))
	return nil
}

func (r *replica) checkVouch() error {
	if r.recovery.IsWaiting() && r.manager.isDiskStalled() {
		return fmt.Errorf("the disk has completed no write for timeout=%v", stallTimeout)
	}
	return r.recovery.CheckVouch()
}
