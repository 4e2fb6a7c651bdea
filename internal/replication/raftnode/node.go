// Package raftnode is the only user of the Raft library. It adapts the library in four ways, which node_test.go checks:
//
//   - It is deterministic. Only leaders are ticked, and the caller decides when to campaign.
//   - Every call delivers its output through Config's callbacks before it returns.
//   - A vote request waits for the fsync of its term, like a vote or an acknowledgement.
//   - The term, the commit index and the log can be set from outside, as recovery needs.
package raftnode

import (
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/escrowd/escrowd/internal/replication/group"
)

const (
	// MaxAppendBytes bounds one append, unless a single entry is larger.
	MaxAppendBytes = 1 << 20
	// MaxInflightAppends and maxInflightBytes bound what a follower has not acknowledged.
	MaxInflightAppends = 256
	maxInflightBytes   = 4 << 20
)

// Role has the library's numbers.
type Role uint64

// The roles of a node. A learner and a stopped node are followers.
const (
	Follower     = Role(raft.StateFollower)
	PreCandidate = Role(raft.StatePreCandidate)
	Candidate    = Role(raft.StateCandidate)
	Leader       = Role(raft.StateLeader)
)

func (role Role) String() string { return raft.StateType(role).String() }

// Config connects a Node to its replica. The callbacks may read the Node, but must not change it.
type Config struct {
	ID group.MemberID
	// QuorumCheckTicks is the period in which a leader must hear from a quorum, or step down.
	QuorumCheckTicks int
	// GetApplied returns the index of the last applied entry, and the membership as of that entry.
	GetApplied func() (uint64, group.Membership)
	// SaveState starts to write GetHardState and entries, which replace any others at or above their indexes. A higher
	// commit index alone causes no call.
	SaveState func(entries []Entry)
	// Send transmits a message at once.
	Send func(to group.MemberID, message Message)
	// SendWhenDurable transmits a message once every earlier SaveState is durable. If to is ID, it goes to Step.
	SendWhenDurable func(to group.MemberID, message Message)
	// ReportRole follows a change of GetRole or GetLeader.
	ReportRole func(previousRole Role, previousLeader group.MemberID)
}

// Node is one member's Raft state. It starts stopped, and then ignores messages, until AdoptTerm.
type Node struct {
	entryLog
	config    Config
	hardState HardState
	role      Role
	leader    group.MemberID
	// library is nil while the node is stopped.
	library    *raft.RawNode
	applyQueue []*raftpb.Message
}

// New returns a node whose log is compacted up to applied.
func New(config Config, applied group.Position) *Node {
	return &Node{entryLog: entryLog{compacted: applied}, config: config}
}

// GetHardState returns what Config.SaveState must write.
func (n *Node) GetHardState() HardState { return n.hardState }

// GetTerm returns the current term.
func (n *Node) GetTerm() uint64 { return n.hardState.Term }

// GetCommit returns the commit index.
func (n *Node) GetCommit() uint64 { return n.hardState.Commit }

// GetRole returns the node's role.
func (n *Node) GetRole() Role { return n.role }

// GetLeader returns the leader that the node follows or is, or 0.
func (n *Node) GetLeader() group.MemberID { return n.leader }

// IsRunning reports whether the node takes part in Raft.
func (n *Node) IsRunning() bool { return n.library != nil }

// HasPosition reports whether the log, including its compacted part, contains a leader's entry.
func (n *Node) HasPosition(at group.Position) bool {
	return at.Index <= n.hardState.Commit || (at.Term != 0 && n.GetTermAt(at.Index) == at.Term)
}

// ContradictsCommitted reports whether a current leader's entry differs from a committed one here. Step may panic on it.
func (n *Node) ContradictsCommitted(at group.Position) bool {
	if at.Index < n.compacted.Index {
		return at.Term > n.compacted.Term
	}
	return at.Index <= n.hardState.Commit && n.GetTermAt(at.Index) != at.Term
}

// Replay restores the result of one Config.SaveState in a stopped node. The commit index never falls, because a state
// that was saved during a snapshot install has an older one than the snapshot.
func (n *Node) Replay(saved HardState, entries []Entry) {
	saved.Commit = max(saved.Commit, n.hardState.Commit)
	n.hardState = saved
	n.appendEntries(convertEntriesToLibrary(entries))
}

// AdoptTerm saves term and vote, which may be 0, and runs the node as a follower.
func (n *Node) AdoptTerm(term uint64, vote group.MemberID) {
	n.hardState.Term, n.hardState.Vote = term, uint64(vote)
	n.config.SaveState(nil)
	n.StepDown()
}

// CommitThrough commits the log up to an index that is known to be committed, and leaves the node a follower.
func (n *Node) CommitThrough(index uint64) {
	n.hardState.Commit = index
	n.StepDown()
}

// InstallSnapshot replaces the log with the position that Config.GetApplied now returns.
func (n *Node) InstallSnapshot(applied group.Position) {
	n.entryLog, n.hardState.Commit = entryLog{compacted: applied}, applied.Index
	if n.IsRunning() {
		n.StepDown()
	}
}

// StepDown makes the node a follower without a leader, in the same term. The library has no call for that, so it is
// created again from the node's state.
func (n *Node) StepDown() {
	n.Stop()
	appliedIndex, membership := n.config.GetApplied()
	library, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(n.config.ID),
		Storage:                   newStorage(&n.entryLog, n.hardState, membership),
		Applied:                   appliedIndex,
		AsyncStorageWrites:        true,
		HeartbeatTick:             1,
		ElectionTick:              n.config.QuorumCheckTicks,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             MaxAppendBytes,
		MaxInflightMsgs:           MaxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(err) // The library returns no error: it panics on an invalid configuration.
	}
	n.library = library
	n.deliverOutput()
}

// Stop ends the node's part in Raft. It keeps its log and its hard state.
func (n *Node) Stop() {
	n.setRole(Follower, 0)
	n.library, n.applyQueue = nil, nil
}

// Step handles a valid message.
func (n *Node) Step(from group.MemberID, message *Message) {
	if n.IsRunning() {
		_ = n.library.Step(message.convertToLibrary(from, n.config.ID)) // The only possible error is a response from a former member.
		n.deliverOutput()
	}
}

// Tick makes a leader send its heartbeats and check its quorum. It has no effect in another role, in which the library
// would draw a timeout from crypto/rand.
func (n *Node) Tick() {
	if n.role == Leader {
		n.library.Tick()
		n.deliverOutput()
	}
}

// Campaign starts a pre-vote in a running node.
func (n *Node) Campaign() {
	_ = n.library.Campaign() // Cannot fail.
	n.deliverOutput()
}

// ForgetLeader lets a follower vote. Without it, a follower ignores other candidates for as long as it knows a leader.
func (n *Node) ForgetLeader() {
	if n.IsRunning() {
		_ = n.library.ForgetLeader() // Cannot fail.
		n.deliverOutput()
	}
}

// TransferLeadership makes a leader refuse proposals, and tell successor to campaign once that has the whole log.
func (n *Node) TransferLeadership(successor group.MemberID) {
	n.library.TransferLeader(uint64(successor))
	n.deliverOutput()
}

// AbortTransfer undoes TransferLeadership.
func (n *Node) AbortTransfer() { n.TransferLeadership(n.config.ID) }

// Propose appends a copy of data to a leader's log.
func (n *Node) Propose(data []byte) error {
	defer n.deliverOutput()
	return n.library.Propose(data)
}

// ProposeChange appends a membership change to a leader's log.
func (n *Node) ProposeChange(change group.Change) error {
	defer n.deliverOutput()
	return n.library.ProposeConfChange(convertChangeToLibrary(change))
}

// HasCommittedEntries reports whether ApplyCommittedEntries may be called.
func (n *Node) HasCommittedEntries() bool { return len(n.applyQueue) > 0 }

// ApplyCommittedEntries passes the next committed entries to apply, up to the first error. For each that changes the
// membership, apply must call AdoptChange.
func (n *Node) ApplyCommittedEntries(apply func(Entry) error) error {
	request := n.applyQueue[0]
	n.applyQueue = slices.Delete(n.applyQueue, 0, 1)
	for _, stored := range request.Entries {
		if err := apply(convertEntryFromLibrary(stored)); err != nil {
			return err
		}
	}
	_ = n.library.Step(request.Responses[0]) // Cannot fail.
	n.deliverOutput()
	return nil
}

// AdoptChange switches a running node to the membership after an entry for which Entry.ApplyTo reports a change.
func (n *Node) AdoptChange(applied Entry) {
	change, _ := applied.decodeChange() // ApplyTo has decoded it.
	n.library.ApplyConfChange(change)
	n.deliverOutput()
}
