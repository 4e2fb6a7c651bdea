package raftnode

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/escrowd/escrowd/internal/replication/group"
)

// libraryStepTypes is indexed by group.StepKind.
var libraryStepTypes = []raftpb.ConfChangeType{
	group.MakeVoter: raftpb.ConfChangeAddNode, group.MakeLearner: raftpb.ConfChangeAddLearnerNode, group.RemoveMember: raftpb.ConfChangeRemoveNode,
}

// Validate checks that Data can be decoded.
func (e *Entry) Validate(validateProposal func([]byte) error) error {
	if !e.IsMembershipChange {
		return validateProposal(e.Data)
	}
	_, err := e.decodeChange()
	return err
}

func (e *Entry) decodeChange() (*raftpb.ConfChangeV2, error) {
	decoded := &raftpb.ConfChangeV2{}
	return decoded, proto.Unmarshal(e.Data, decoded)
}

// ApplyTo returns the membership after the entry. That is current if the entry is a proposal or an invalid change.
func (e *Entry) ApplyTo(current group.Membership) (next group.Membership, hasChanged bool) {
	if !e.IsMembershipChange {
		return current, false
	}
	decoded, err := e.decodeChange()
	change := group.Change{EntersJoint: decoded.GetTransition() == raftpb.ConfChangeTransitionJointExplicit}
	context := decoded.Context // Earlier disk formats lack its last parts.
	if err == nil && len(context) > 0 {
		context, err = change.Runs.UnmarshalMsg(context)
	}
	if err == nil && len(context) > 0 {
		_, err = change.RetiredWitnesses.UnmarshalMsg(context)
	}
	if err != nil || (!change.EntersJoint && decoded.GetTransition() != raftpb.ConfChangeTransitionAuto) {
		return current, false
	}
	for _, step := range decoded.Changes {
		kind := slices.Index(libraryStepTypes, step.GetType())
		if kind < 0 {
			return current, false
		}
		change.Steps = append(change.Steps, group.Step{Kind: group.StepKind(kind), Member: group.MemberID(step.GetNodeId())})
	}
	next = current.ApplyChange(change, e.Position)
	return next, next.Version != current.Version
}

func convertChangeToLibrary(change group.Change) *raftpb.ConfChangeV2 {
	converted := &raftpb.ConfChangeV2{}
	converted.Context, _ = change.Runs.MarshalMsg(nil) // Cannot fail.
	converted.Context, _ = change.RetiredWitnesses.MarshalMsg(converted.Context)
	if change.EntersJoint {
		converted.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	for _, step := range change.Steps {
		converted.Changes = append(converted.Changes, &raftpb.ConfChangeSingle{Type: new(libraryStepTypes[step.Kind]), NodeId: new(uint64(step.Member))})
	}
	return converted
}

// MigrateSingleStepChanges converts the membership changes of disk format 1, which used the library's older encoding.
func MigrateSingleStepChanges(entries []Entry) (err error) {
	for index := range entries {
		if current := &entries[index]; current.IsMembershipChange {
			change := &raftpb.ConfChange{}
			if err = proto.Unmarshal(current.Data, change); err != nil {
				return err
			}
			if current.Data, err = proto.Marshal(change.AsV2()); err != nil {
				return err
			}
		}
	}
	return nil
}

func convertEntryFromLibrary(stored *raftpb.Entry) Entry {
	return Entry{
		Position:           group.Position{Term: stored.GetTerm(), Index: stored.GetIndex()},
		IsMembershipChange: stored.GetType() == raftpb.EntryConfChangeV2,
		Data:               stored.Data,
	}
}

func convertEntriesFromLibrary(entries []*raftpb.Entry) []Entry {
	converted := make([]Entry, len(entries))
	for index, stored := range entries {
		converted[index] = convertEntryFromLibrary(stored)
	}
	return converted
}

func convertEntriesToLibrary(entries []Entry) []*raftpb.Entry {
	converted := make([]*raftpb.Entry, len(entries))
	for index, entry := range entries {
		converted[index] = &raftpb.Entry{Term: new(entry.Position.Term), Index: new(entry.Position.Index), Data: entry.Data}
		if entry.IsMembershipChange {
			converted[index].Type = raftpb.EntryConfChangeV2.Enum()
		}
	}
	return converted
}
