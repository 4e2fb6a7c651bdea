package recovery

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// DescribeHalt says why IsHalted holds, and what the operator can do.
func (s *State) DescribeHalt() string {
	if s.conflict != nil {
		return fmt.Sprintf("halted: another history of this shard has decided requests that this disk lacks, up to term=%d index=%d; "+
			"the shard has served on old disks, so check its pools against your order records", s.conflict.Term, s.conflict.Index)
	}
	last := s.config.Replica.GetLast()
	return fmt.Sprintf("halted: term=%d index=%d was committed, but no voter holds it, and this log ends at term=%d index=%d; "+
		"stop the shard's nodes, and start them all on their latest data directories", s.committed.Term, s.committed.Index, last.Term, last.Index)
}

// DescribeCatchUp says what ends PhaseCatchingUp.
func (s *State) DescribeCatchUp() string {
	last, target := s.config.Replica.GetLast(), CommitPoint{Position: s.target}.ExtendTo(s.committed)
	return fmt.Sprintf("waiting for a leader to extend this log from term=%d index=%d to term=%d index=%d", last.Term, last.Index, target.Term, target.Index)
}

// DescribeWait says what a round lacks, and what the operator can do. foreignSender is the last sender for which
// IsForeign held, or 0.
func (s *State) DescribeWait(foreignSender group.MemberID, canVouch bool) string {
	unresponsive := s.listUnresponsiveVoters()
	var description string
	switch {
	case slices.Contains(unresponsive, foreignSender):
		return fmt.Sprintf("voter=%s holds another incarnation of this shard; one of the two nodes has the wrong data directory",
			group.GetNodeName(s.cluster, foreignSender.GetNode()))
	case s.Phase == PhasePolling && !s.KnowsOfCommit():
		return s.describeMissingShard()
	case len(unresponsive) > 0:
		description = fmt.Sprintf("waiting for voters=%v to confirm that this disk is current; start them", s.listNames(group.ListNodes(unresponsive)))
	case s.hasConflictingIncarnation:
		description = "another incarnation of this shard has served; start the nodes on the right data directories"
	case s.Phase != PhasePolling:
		description = fmt.Sprintf("waiting for a voter whose log reaches index=%d; start the nodes on their latest data directories", s.target.Index)
	case !s.newest.HasQuorum(s.hasLog):
		description = fmt.Sprintf("voters=%v have empty disks, so nothing confirms that another disk is current; start them on their data directories",
			s.listNames(group.ListNodes(slices.DeleteFunc(slices.Clone(s.newest.ListVoters()), s.hasLog))))
	case s.findHaltedNeighbor() != nil:
		description = fmt.Sprintf("halted shard=%s shows that this data directory is old; start the nodes on their latest ones",
			s.cluster.FormatShard(s.findHaltedNeighbor().config.Shard))
	default:
		description = s.describeWitnessWait()
	}
	if canVouch {
		description += fmt.Sprintf(", or run `escrowd cluster vouch --site %s`, which can oversell if a disk was wiped, restored or damaged",
			s.cluster.Sites[s.config.Shard.GetSiteIndex()].Name)
	}
	return description
}

func (s *State) describeMissingShard() string {
	description := "no responding node has any data of this shard; run `escrowd cluster bootstrap` if the shard is new, and otherwise check --data-dir"
	if missing := s.listNodesMissingForCreation(); len(missing) > 0 {
		description += fmt.Sprintf("; start nodes=%v", s.listNames(missing))
	}
	return description
}

func (s *State) describeWitnessWait() string {
	unresponsive, confirming := s.listUnresponsiveWitnesses(), s.SelectIndependentWitnesses(s.newest.Voters).listConfirming()
	if !s.hasWitnessQuorum() {
		unresponsive = slices.DeleteFunc(unresponsive, func(id topology.NodeID) bool { return !slices.Contains(confirming, id) })
		if len(unresponsive) == 0 {
			return fmt.Sprintf("too many of witnesses=%v have no record of this shard, so nothing confirms that the voters' disks are current; "+
				"start them on their data directories", s.listNames(confirming))
		}
	}
	return fmt.Sprintf("waiting for witnesses=%v to confirm that the voters' disks are current; start or reconnect them", s.listNames(unresponsive))
}

func (s *State) listNames(nodes []topology.NodeID) []string {
	return group.ListNodeNames(s.cluster, nodes)
}
