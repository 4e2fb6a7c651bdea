package shard

import (
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// Vouch ends a recovering replica's wait for unresponsive voters or witnesses, on the operator's word that they know
// of nothing which the responding voters lack. If they do, those batches are lost. It returns an error, and changes
// nothing, if the responding voters could not elect a leader. The wait can end up to recovery.WitnessTimeout later.
func (m *ReplicaManager) Vouch(shard topology.ShardID) error {
	r := m.findReplica(shard)
	if r == nil || r.recovery.Phase > recovery.PhaseDiverged {
		return fmt.Errorf("this node has no replica of shard=%s", m.config.Cluster.FormatShard(shard))
	}
	if err := r.checkVouch(); err != nil {
		return m.wrapShardError(shard, err)
	}
	r.logger.Warn("an operator vouched for this disk", "problem", r.describeProblem())
	switch {
	case !r.recovery.IsRunUnannounced():
		r.adoptResponses(r.recovery.FindLongestLog(r.recovery.IsResponding))
	case r.recovery.VouchDeadline == 0:
		// Only the responses to the new nonce show that a witness has synced the run.
		r.recovery.VouchDeadline, r.recovery.WitnessNonce = m.clock+recovery.WitnessTimeout, m.config.Random.Uint64()
		clear(r.recovery.WitnessHasRecord)
		r.sendPolls()
		r.completeVouch()
	}
	return nil
}

// completeVouch ends the poll once the witnesses have synced this run in place of the unresponsive voters. Such a voter
// would otherwise accept the stale watermark of a machine that this node has left.
func (r *replica) completeVouch() {
	if !r.recovery.IsVouchDue() {
		return
	}
	switch err := r.checkVouch(); {
	case err == nil:
		r.adoptResponses(r.recovery.FindLongestLog(r.recovery.IsResponding))
	case r.manager.clock >= r.recovery.VouchDeadline+recovery.MaxResponseAge: // Until then, a commit may only be later than the responses.
		r.recovery.VouchDeadline = 0
		r.logger.Warn("the vouch is void", "error", err)
	}
}

func (r *replica) checkVouch() error {
	if r.recovery.IsWaiting() && r.manager.isDiskStalled() {
		return fmt.Errorf("the disk has completed no write for timeout=%v", stallTimeout)
	}
	return r.recovery.CheckVouch()
}
