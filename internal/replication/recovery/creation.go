package recovery

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// CanCreateShard reports whether every voter and witness has responded, and none knows of a commit or a creation. A damaged disk
// may have known of one. A recovery follows the loss of disks and witnesses, so it relies on the registrars for those.
func (s *State) CanCreateShard() bool {
	return !s.MayHaveBeenCreated() && !slices.ContainsFunc(s.ListPolledVoters(), s.hasCreationRecord) &&
		s.Newest.HasMember(s.ID) && len(s.listNodesMissingForCreation()) == 0 && s.awaitEvidence()
}

func (s *State) hasCreationRecord(id group.MemberID) bool {
	return s.HasResponded(id) && s.Responses[id].HasCreationRecord
}

// MayHaveBeenCreated reports whether this replica's evidence or mark prevents a creation.
func (s *State) MayHaveBeenCreated() bool {
	return s.KnowsOfCommit() || s.GetMark().isKnownLoss() && s.RecoveryNumber == 0
}

// KnowsOfCommit reports whether any evidence shows a committed entry.
func (s *State) KnowsOfCommit() bool { return s.Replica.GetEvidence().Committed.Index > 0 }

func (s *State) listNodesMissingForCreation() []topology.NodeID {
	if s.RecoveryNumber > 0 {
		return group.ListNodes(s.ListUnresponsiveVoters())
	}
	// A drained node may be dead for good. An added shard can do without its record, since every earlier shard is a registrar.
	cluster := s.Replica.GetCluster()
	missingWitnesses := slices.DeleteFunc(s.Witnesses.ListAll(), func(witness topology.NodeID) bool {
		return s.HasWitnessResponded(witness) || cluster.GetShardMapVersion(s.Shard) > 0 && cluster.GetNode(witness).Drained
	})
	nodes := append(group.ListNodes(s.ListUnresponsiveVoters()), missingWitnesses...)
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// IsAwaitingInitialVoters delays the first election until every voter has synced its part in the creation. An empty
// disk is then always a lost one, so a single loss leaves two logs. A term shows that a candidate has ended this wait.
func (s *State) IsAwaitingInitialVoters() bool {
	return s.Phase == PhaseActive && s.Replica.GetTerm() == 0 && len(s.ListUnjoinedVoters()) > 0 && !failpoint.IsEnabled("first_election_by_majority")
}

// ListUnjoinedVoters returns the other voters that are not in JoinedVoters.
func (s *State) ListUnjoinedVoters() []group.MemberID {
	return slices.DeleteFunc(s.ListPolledVoters(), func(id group.MemberID) bool { return slices.Contains(s.JoinedVoters, id) })
}

func (s *State) describeMissingShard() string {
	description := "no responding node has any data of this shard; run `escrowd cluster bootstrap` if the cluster is new, and otherwise check --data-dir"
	if s.RecoveryNumber > 0 {
		description = "no responding node has any data of this incarnation; check --data-dir, or repeat `escrowd cluster recover`"
	}
	if missing := s.listNodesMissingForCreation(); len(missing) > 0 {
		description += fmt.Sprintf("; start nodes=%v", s.listNames(missing))
	}
	return description
}
