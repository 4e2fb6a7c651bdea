package shard

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// recoveryView implements recovery.Replica.
type recoveryView struct{ *replica }

func (v recoveryView) GetLast() group.Position                    { return v.raft.GetLast() }
func (v recoveryView) GetTerm() uint64                            { return v.raft.GetTerm() }
func (v recoveryView) GetLeader() group.MemberID                  { return v.raft.GetLeader() }
func (v recoveryView) GetEvidence() recovery.Evidence             { return v.getEvidence() }
func (v recoveryView) GetAppliedMembership() group.Membership     { return v.state.membership }
func (v recoveryView) ListPendingMemberships() []group.Membership { return v.listPendingMemberships() }
func (v recoveryView) GetCluster() *topology.Cluster              { return v.manager.config.Cluster }
func (v recoveryView) GetClock() time.Duration                    { return v.manager.clock }

func (v recoveryView) GetStoredMark() recovery.Mark {
	return recovery.Mark(v.manager.marks.current[v.shard.GetIndex()])
}

func (v recoveryView) ListNodeStates() (states []*recovery.State) {
	for _, r := range v.manager.replicas {
		states = append(states, &r.recovery)
	}
	return states
}
