package recovery

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// listMissingWitnesses returns the nodes that a quorum without proof still waits for. Its disks may be snapshots, and so
// may those of the witnesses that have responded, so any other may hold the only later record. A rollback precedes this
// process, so a response of any round counts. spec/rollback.pml is the model.
func (s *State) listMissingWitnesses() []topology.NodeID {
	if failpoint.IsEnabled("unresponsive_witness_skipped") {
		return nil
	}
	isSatisfied := func(id topology.NodeID) bool {
		_, hasResponded := s.WitnessRecords[id]
		return hasResponded || s.isDrained(id) || s.isRetired(id)
	}
	missing := slices.DeleteFunc(slices.Concat(s.Witnesses.ExcludeVoters(s.ListPolledVoters()).ListAll(), s.Witnesses.Late), isSatisfied)
	var remoteSubstitutes []topology.NodeID
	siteIndex := s.Shard.GetSiteIndex()
	for _, id := range s.Witnesses.Substitutes {
		switch {
		case isSatisfied(id) || slices.Contains(s.Witnesses.Late, id):
		case id.GetSiteIndex() != siteIndex:
			remoteSubstitutes = append(remoteSubstitutes, id)
		case s.isAdded(id) && !failpoint.IsEnabled("unresponsive_spare_skipped"):
			missing = append(missing, id) // It is the first choice to replace a voter.
		}
	}
	// The configuration keeps no trace of an ended drain, during which these may have been all of the remote witnesses.
	if len(remoteSubstitutes) >= minRemoteWitnesses && !failpoint.IsEnabled("unresponsive_substitutes_skipped") {
		missing = append(missing, remoteSubstitutes...)
	}
	return missing
}

func (s *State) isAdded(id topology.NodeID) bool {
	return id.GetIndex() >= s.Replica.GetCluster().Sites[id.GetSiteIndex()].GetInitialShardCount()
}

// listAwaitedNodes returns the sorted nodes, other than this one, for which a poll may wait unless they are retired.
func (s *State) listAwaitedNodes() []topology.NodeID {
	substitutes := slices.DeleteFunc(slices.Clone(s.Witnesses.Substitutes), func(id topology.NodeID) bool {
		return id.GetSiteIndex() == s.Shard.GetSiteIndex() && !s.isAdded(id)
	})
	return slices.Sorted(slices.Values(slices.DeleteFunc(append(s.Witnesses.ListAll(), substitutes...), s.isDrained)))
}
