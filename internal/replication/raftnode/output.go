package raftnode

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// deliverOutput follows every call of the library, so that the node's log, hard state and role always match it.
func (n *Node) deliverOutput() {
	for n.library.HasReady() {
		ready := n.library.Ready()
		for _, message := range ready.Messages {
			if message.GetType() == raftpb.MsgStorageAppend {
				n.saveState(message) // First, because a vote request waits for it.
			}
		}
		if ready.SoftState != nil {
			n.setRole(Role(ready.RaftState), group.MemberID(ready.Lead))
		}
		for _, message := range ready.Messages {
			n.deliverMessage(message)
		}
	}
}

func (n *Node) setRole(role Role, leader group.MemberID) {
	previousRole, previousLeader := n.role, n.leader
	n.role, n.leader = role, leader
	n.config.ReportRole(previousRole, previousLeader)
}

func (n *Node) saveState(request *raftpb.Message) {
	previous := n.hardState
	if request.Term != nil {
		n.hardState = HardState{Term: request.GetTerm(), Vote: request.GetVote(), Commit: request.GetCommit()}
	}
	n.appendEntries(request.Entries)
	if len(request.Entries) > 0 || n.hardState.Term != previous.Term || n.hardState.Vote != previous.Vote {
		n.config.SaveState(convertEntriesFromLibrary(request.Entries))
	}
	for _, response := range request.Responses {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			_ = n.library.Step(response) // Says that the entries are in the entryLog, and cannot fail.
		} else {
			n.config.SendWhenDurable(group.MemberID(response.GetTo()), convertFromLibrary(response))
		}
	}
}

func (n *Node) deliverMessage(message *raftpb.Message) {
	switch to := group.MemberID(message.GetTo()); message.GetType() {
	case raftpb.MsgStorageAppend:
	case raftpb.MsgStorageApply:
		n.applyQueue = append(n.applyQueue, message)
	case raftpb.MsgVote:
		// A voter that loses its disk relearns the term from the candidate, so the candidate must
		// have saved it before any vote is cast.
		n.config.SendWhenDurable(to, convertFromLibrary(message))
		if failpoint.IsEnabled("vote_request_before_fsync") {
			n.config.Send(to, convertFromLibrary(message))
		}
	case raftpb.MsgSnap:
		metadata := message.GetSnapshot().GetMetadata()
		n.config.Send(to, Message{Type: SnapshotOffer, Term: message.GetTerm(), Index: metadata.GetIndex(), LogTerm: metadata.GetTerm()})
		// Reporting a failure makes the library repeat the offer after each heartbeat, until the
		// follower acknowledges an index in the log.
		n.library.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
	default:
		n.config.Send(to, convertFromLibrary(message))
	}
}
