package shard

import (
	"errors"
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
	decision, err := r.poller.decideVouch()
	if err != nil {
		return m.wrapShardError(shard, err)
	}
	r.logger.Warn("an operator vouched for this disk", "problem", r.describeProblem())
	r.poller.executeDecision(decision)
	return nil
}

func (p *poller) canVouch() bool {
	_, err := p.decideVouch()
	return err == nil
}

// decideVouch returns an error if vouching would have no effect.
func (p *poller) decideVouch() (recovery.Decision, error) {
	r := p.replica
	switch {
	case r.recovery.Phase > recovery.PhaseCatchingUp || r.raft.GetLeader() != 0:
		return recovery.Decision{}, errors.New("the replica is not waiting for a vouch")
	case r.manager.counters.Rebuilds > 0 && !r.recovery.IsProven():
		return recovery.Decision{}, errors.New("this node dropped damaged data when it started")
	case r.manager.isDiskStalled():
		return recovery.Decision{}, fmt.Errorf("the disk has completed no write for timeout=%v", timeouts.stall)
	}
	return r.recovery.DecideVouch(r.manager.clock)
}
