package recovery

import (
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// DescribeHalt says what a halted replica lacks, and what the operator can do.
func (s *State) DescribeHalt() string {
	if conflict := s.Conflict; conflict != nil {
		return fmt.Sprintf("halted: another history of this shard has decided requests that this disk lacks, up to term=%d index=%d; "+
			"the shard has served on old disks, so check its pools against your order records", conflict.Term, conflict.Index)
	}
	last := s.Replica.GetLast()
	if s.GetMark()&MarkDamaged != 0 {
		return fmt.Sprintf("halted: term=%d index=%d was committed, but no voter holds it, and this node's disk is damaged; "+
			"keep its data directory, which has the damaged files in quarantine", s.Committed.Term, s.Committed.Index)
	}
	return fmt.Sprintf("halted: term=%d index=%d was committed, but no voter holds it, and this log ends at term=%d index=%d; "+
		"start the shard's nodes on their latest data directories", s.Committed.Term, s.Committed.Index, last.Term, last.Index)
}

// DescribeWait says what a recovering replica lacks, and what the operator can do.
func (s *State) DescribeWait() string {
	unresponsive, haltedNeighbor := s.ListUnresponsiveVoters(), s.FindHaltedNeighbor()
	var description string
	switch foreign := s.ForeignSender; {
	case slices.Contains(unresponsive, foreign):
		return fmt.Sprintf("voter=%s holds another incarnation of this shard; one of the two nodes has the wrong data directory", s.getName(foreign.GetNode()))
	case s.NeedsAnotherDisk() && !slices.ContainsFunc(s.Newest.ListVoters(), func(id group.MemberID) bool { return s.getMemberMark(id)&MarkOld != 0 }):
		return fmt.Sprintf("halted: most voters have lost writes (%s); keep their data directories, which have the damaged files in quarantine", s.describeMarks())
	case s.NeedsAnotherDisk():
		return fmt.Sprintf("halted: most voters have lost writes (%s); start them on their latest data directories", s.describeMarks())
	case s.Phase == PhasePolling && !s.KnowsOfCommit() && !s.GetMark().isKnownLoss():
		return s.describeMissingShard()
	case haltedNeighbor != nil && !haltedNeighbor.IsHalted():
		description = fmt.Sprintf("waiting for voters=%v of shard=%s, whose commits this old data directory lacks; start them",
			s.listNames(group.ListNodes(haltedNeighbor.ListUnresponsiveVoters())), s.Replica.GetCluster().FormatShard(haltedNeighbor.Shard))
	case haltedNeighbor != nil:
		description = fmt.Sprintf("halted shard=%s shows that this data directory is old; start the nodes on their latest ones",
			s.Replica.GetCluster().FormatShard(haltedNeighbor.Shard))
	case s.HasPolledQuorum(s.HasProof) && s.IsProven && !s.areProofsConfirmed():
		description = s.describeWitnessWait() // Another voter that has restarted too would confirm nothing.
	case len(unresponsive) > 0:
		description = fmt.Sprintf("waiting for voters=%v to confirm that this disk is current; start them", s.listNames(group.ListNodes(unresponsive)))
	case s.HasRival:
		description = "another incarnation of this shard has served; start the nodes on the right data directories"
	case s.Phase != PhasePolling:
		description = fmt.Sprintf("waiting for a voter whose log reaches index=%d; start the nodes on their latest data directories", s.Target.Index)
	case !s.Newest.HasQuorum(s.HasLog):
		description = s.describeMissingLogs()
	default:
		description = s.describeWitnessWait()
	}
	if s.CheckVouch() == nil {
		description += fmt.Sprintf(", or run `escrowd cluster vouch --site %s`, which can oversell if a disk was wiped, restored or damaged",
			s.Replica.GetCluster().Sites[s.Shard.GetSiteIndex()].Name)
	} else if err := s.checkVouchAfterMove(); err != nil {
		description += "; a vouch is refused: " + err.Error()
	}
	return description
}

func (s *State) describeMissingLogs() string {
	voters := slices.DeleteFunc(slices.Clone(s.Newest.ListVoters()), s.HasLog)
	names := s.listNames(group.ListNodes(voters))
	if slices.ContainsFunc(voters, func(id group.MemberID) bool { return s.getMemberMark(id)&^MarkRefilling != 0 }) {
		return fmt.Sprintf("voters=%v may have lost writes (%s), so nothing confirms that another disk is current; start them on their latest data directories",
			names, s.describeMarks())
	}
	return fmt.Sprintf("voters=%v have empty disks, so nothing confirms that another disk is current; start them on their data directories", names)
}

func (s *State) describeMarks() string {
	var descriptions []string
	for _, voter := range s.Newest.ListVoters() {
		if mark := s.getMemberMark(voter); mark != 0 {
			descriptions = append(descriptions, fmt.Sprintf("the disk of %s %s", s.getName(voter.GetNode()), mark.describeDisk()))
		}
	}
	return strings.Join(descriptions, ", ")
}

func (s *State) describeWitnessWait() string {
	if missing := s.listMissingWitnesses(); len(missing) > 0 && !s.HasPolledQuorum(s.HasProof) {
		return fmt.Sprintf("waiting for witnesses=%v to confirm that the voters' disks are current; start or reconnect them, and replace or drain those that are lost", s.listNames(missing))
	}
	witnesses := s.excludeRetired(s.SelectIndependentWitnesses(s.Newest.Voters))
	unresponsive, confirming := s.ListUnresponsiveWitnesses(), witnesses.ListConfirming()
	if s.mayHaveUnseenSuccessors(s.Newest) {
		confirming = witnesses.Local
	}
	if !s.hasWitnessQuorum() {
		unresponsive = slices.DeleteFunc(unresponsive, func(id topology.NodeID) bool { return !slices.Contains(confirming, id) })
		if len(unresponsive) == 0 {
			return fmt.Sprintf("too many of witnesses=%v have no record of this shard, so nothing confirms that the voters' disks are current; "+
				"start them on their data directories", s.listNames(confirming))
		}
	}
	return fmt.Sprintf("waiting for witnesses=%v to confirm that the voters' disks are current; start or reconnect them", s.listNames(unresponsive))
}

func (s *State) getName(id topology.NodeID) string {
	return group.GetNodeName(s.Replica.GetCluster(), id)
}

func (s *State) listNames(nodes []topology.NodeID) []string {
	return group.ListNodeNames(s.Replica.GetCluster(), nodes)
}
