package shard

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// While one voter is absent, each of the other two owns a recovery.Fence, and holds the other's. The owner ignores the
// absent voter's Raft messages until the holder or any arbiter has released the fence. So the holder knows all that the owner
// has promised, and after a reboot the owner need not poll the absent voter. See rule 19 of spec/recovery.md.

const (
	// fenceInterval is the period of an owner's requests.
	fenceInterval = 2 * tickInterval
	// fenceTimeout is the time without a response of the holder or of an arbiter after which the owner asks the others for
	// a release, so that their later failure cannot keep the fence in place. Safety does not depend on it.
	fenceTimeout = time.Second
)

// fencing is a replica's state as the owner and as the holder of a fence. Times are ReplicaManager.clock values.
type fencing struct {
	// receiveTimes holds the time of each member's last envelope.
	receiveTimes map[group.MemberID]time.Duration
	// absentVoter is 0 if there is none.
	absentVoter                       group.MemberID
	holderResponseAt, nextRequestTime time.Duration
	// arbiterReads holds each witness's last response to a read.
	arbiterReads map[topology.NodeID]tokenRead
	isReleasing  bool
	held         heldFence
}

type tokenRead struct {
	token      uint64
	receivedAt time.Duration
}

// heldFence is another voter's fence. Like a tokenRegister, it exists only in memory.
type heldFence struct {
	token uint64
	fence *recovery.Fence
	owner group.Run
	// receivedAt is the time of the owner's last request with the fence.
	receivedAt time.Duration
	// successorRunID is the owner's next run. No later one may use the fence, which that run does not obey.
	successorRunID uint64
}

func (r *replica) setFence(fence *recovery.Fence) {
	r.recovery.Fence, r.fencing.isReleasing, r.hasUnsavedMembers = fence, false, true
	if fence == nil {
		clear(r.fencing.arbiterReads) // Their tokens are being released.
	}
	r.writeLogRecord(nil)
}

func (r *replica) isFenced(member group.MemberID) bool {
	return r.recovery.Fence != nil && r.recovery.Fence.Fenced == member && !failpoint.IsEnabled("fenced_voter_admitted")
}

func (r *replica) hasReceivedWithin(member group.MemberID, timeout time.Duration) bool {
	receiveTime, found := r.fencing.receiveTimes[member]
	return found && r.manager.clock-receiveTime < timeout
}

// recordPresence ends the absence of member.
func (r *replica) recordPresence(member group.MemberID) {
	if r.fencing.receiveTimes == nil {
		r.fencing.receiveTimes = map[group.MemberID]time.Duration{}
	}
	r.fencing.receiveTimes[member] = r.manager.clock
	if member == r.fencing.absentVoter {
		r.fencing.absentVoter = 0
	}
	if r.isFenced(member) {
		r.beginFenceRelease()
	}
	r.checkHeldFence(member)
}

// checkHeldFence runs at each envelope. A vouch can end the fence, or the poll of the owner's next run, without the holder.
func (r *replica) checkHeldFence(sender group.MemberID) {
	held := &r.fencing.held
	if held.fence == nil {
		return
	}
	if runID := r.recovery.Runs.GetID(held.owner.Member); runID > held.owner.ID {
		held.successorRunID = cmp.Or(held.successorRunID, runID)
	}
	isAbandoned := sender == held.owner.Member && held.successorRunID == 0 && r.manager.clock-held.receivedAt >= fenceTimeout
	if isAbandoned || sender == held.fence.Fenced {
		*held = heldFence{}
	}
}

func (r *replica) beginFenceRelease() {
	if r.recovery.Fence != nil && !r.fencing.isReleasing {
		r.fencing.isReleasing = true
		r.sendFenceRequests()
	}
}

// advanceFence runs at each tick.
func (r *replica) advanceFence() {
	f, m := &r.fencing, r.manager
	if r.recovery.Phase != recovery.PhaseActive {
		f.held = heldFence{}
	}
	if r.recovery.Phase > recovery.PhaseActive || m.clock < f.nextRequestTime {
		return
	}
	f.nextRequestTime = m.clock + fenceInterval
	if fence := r.recovery.Fence; fence != nil && fence.MembershipVersion < r.recovery.Newest.Version {
		r.setFence(nil) // The holder has the change, which voids its copy.
	} else if fence != nil && r.isFenceUnconfirmed(fence) {
		f.isReleasing = true
	}
	if r.supervisor != nil && m.config.GetClusterVersion() >= protocol.Version9 {
		for _, voter := range r.state.membership.ListVoterSets()[0] {
			if timeout := m.config.Tuning.ReplacementTimeout; r.supervisor.getTimeWithoutProgress(voter) >= timeout && !r.hasReceivedWithin(voter, timeout) {
				f.absentVoter = voter
			}
		}
	}
	r.sendFenceRequests()
}

func (r *replica) isFenceUnconfirmed(fence *recovery.Fence) bool {
	clock := r.manager.clock
	return clock-r.fencing.holderResponseAt >= fenceTimeout || slices.ContainsFunc(fence.Arbiters, func(arbiter recovery.Arbiter) bool {
		return clock-r.fencing.arbiterReads[arbiter.Node].receivedAt >= fenceTimeout
	})
}

// selectFenceHolder returns 0 unless this replica may begin a fence. Every quorum then includes the holder.
func (r *replica) selectFenceHolder() group.MemberID {
	absentVoter, leader := r.fencing.absentVoter, r.raft.GetLeader()
	if absentVoter == 0 || leader == 0 || leader == absentVoter || r.recovery.Phase != recovery.PhaseActive || r.download != nil ||
		r.state.membership.Version != r.recovery.Newest.Version || len(r.listPendingMemberships()) > 0 {
		return 0
	}
	voters := r.state.membership.ListVoterSets()[0]
	others := slices.DeleteFunc(slices.Clone(voters), func(id group.MemberID) bool { return id == r.id || id == absentVoter })
	if len(voters) != 3 || len(others) != 1 {
		return 0
	}
	return others[0]
}

// listArbiterCandidates returns the witnesses that would outlast the host of this voter, and that of holder.
func (r *replica) listArbiterCandidates(holder group.MemberID) []topology.NodeID {
	witnesses := r.recovery.SelectIndependentWitnesses(r.state.membership.ListVoters())
	return slices.DeleteFunc(append(witnesses.ListAll(), witnesses.Late...), func(node topology.NodeID) bool {
		return r.manager.countOnHost([]topology.NodeID{r.id.GetNode(), holder.GetNode()}, node) > 0
	})
}

func (r *replica) sendFenceRequests() {
	switch fence := r.recovery.Fence; {
	case fence == nil:
		if holder := r.selectFenceHolder(); holder != 0 && len(r.listArbiterCandidates(holder)) > 0 {
			r.sendEnvelope(&envelope{To: holder, Fence: &fenceMessage{AbsentVoter: r.fencing.absentVoter}})
		}
	case r.fencing.isReleasing:
		r.sendEnvelope(&envelope{To: fence.Holder, Fence: &fenceMessage{Operation: fenceRelease, Token: fence.HolderToken}})
		r.sendArbiterRequests(fence.Arbiters, fenceRelease)
	case !r.manager.isDiskStalled():
		r.deferOutput(deferredOutput{envelope: &envelope{To: fence.Holder, Fence: &fenceMessage{AbsentVoter: fence.Fenced, Fence: fence}}})
		r.sendArbiterRequests(fence.Arbiters, fenceRead)
	}
}

func (r *replica) sendArbiterRequests(arbiters []recovery.Arbiter, operation fenceOperation) {
	for _, arbiter := range arbiters {
		r.manager.sendEnvelope(arbiter.Node, &envelope{Shard: r.shard, Arbiter: &fenceMessage{Operation: operation, Token: arbiter.Token}})
	}
}

// serveFenceRequest is the holder's part. It responds to a read with the token 0 unless it too considers the voter absent.
func (r *replica) serveFenceRequest(received *envelope) {
	request, held := received.Fence, &r.fencing.held
	response := fenceMessage{IsResponse: true, Operation: request.Operation}
	switch {
	case request.Operation == fenceRelease && r.recovery.HasLog(r.id): // An empty or marked disk may have forgotten the owner's later run.
		if response.Token = request.Token; request.Token == held.token {
			*held = heldFence{}
		}
	case request.Operation != fenceRead || r.recovery.Phase != recovery.PhaseActive:
		return
	case !r.hasReceivedWithin(request.AbsentVoter, r.manager.config.Tuning.ReplacementTimeout):
		if held.token == 0 {
			held.token = r.manager.drawToken()
		}
		if request.Fence != nil && request.Fence.HolderToken == held.token {
			*held = heldFence{token: held.token, fence: request.Fence, owner: group.Run{Member: received.From, ID: received.RunID}, receivedAt: r.manager.clock}
		}
		r.fencing.absentVoter, response.Token = request.AbsentVoter, held.token
	}
	r.sendEnvelope(&envelope{To: received.From, Fence: &response})
}

func (r *replica) receiveHolderResponse(from group.MemberID, response *fenceMessage) {
	f, fence := &r.fencing, r.recovery.Fence
	switch {
	case response.Operation == fenceRelease:
		if fence != nil && from == fence.Holder && response.Token == fence.HolderToken {
			r.setFence(nil)
		}
	case response.Token == 0:
		f.absentVoter = 0
		r.beginFenceRelease()
	case fence != nil && response.Token != fence.HolderToken:
		r.beginFenceRelease()
	case fence != nil:
		f.holderResponseAt = r.manager.clock
	case from == r.selectFenceHolder():
		f.holderResponseAt = r.manager.clock
		r.beginFence(from, response.Token)
	}
}

// beginFence makes an arbiter of every candidate that has responded. Until one has, it only reads their tokens.
func (r *replica) beginFence(holder group.MemberID, holderToken uint64) {
	var candidates, arbiters []recovery.Arbiter
	for _, node := range r.listArbiterCandidates(holder) {
		candidates = append(candidates, recovery.Arbiter{Node: node})
		if read, found := r.fencing.arbiterReads[node]; found && r.manager.clock-read.receivedAt < fenceTimeout {
			arbiters = append(arbiters, recovery.Arbiter{Node: node, Token: read.token})
		}
	}
	if len(arbiters) == 0 {
		r.sendArbiterRequests(candidates, fenceRead)
		return
	}
	failpoint.Count("absent_voter_fenced")
	r.setFence(&recovery.Fence{
		Fenced: r.fencing.absentVoter, Holder: holder, HolderToken: holderToken, Arbiters: arbiters,
		MembershipVersion: r.recovery.Newest.Version, Term: r.raft.GetTerm(), Last: r.raft.GetLast(),
	})
	r.sendFenceRequests()
}

func (r *replica) receiveArbiterResponse(from topology.NodeID, response *fenceMessage) {
	f, fence, sender := &r.fencing, r.recovery.Fence, recovery.Arbiter{Node: from, Token: response.Token}
	switch {
	case r.recovery.Phase > recovery.PhaseActive:
	case response.Operation == fenceClaim:
		if offered := r.recovery.FindOfferedFence(); offered != nil && slices.Contains(r.recovery.ListUnclaimedArbiters(offered), sender) {
			r.recovery.AcceptedClaims = append(r.recovery.AcceptedClaims, sender)
			r.completePollRound()
		}
	case response.Operation == fenceRelease:
		if fence != nil && slices.Contains(fence.Arbiters, sender) {
			r.setFence(nil)
		}
	case fence != nil && slices.ContainsFunc(fence.Arbiters, func(arbiter recovery.Arbiter) bool { return arbiter.Node == from && arbiter != sender }):
		r.beginFenceRelease()
	default:
		if f.arbiterReads == nil {
			f.arbiterReads = map[topology.NodeID]tokenRead{}
		}
		f.arbiterReads[from] = tokenRead{response.Token, r.manager.clock}
	}
}

// offerHeldFence returns the fence for the response to a poll, or nil.
func (r *replica) offerHeldFence(poll *envelope) *recovery.Fence {
	held := &r.fencing.held
	if poll.From != held.owner.Member || poll.RunID == held.owner.ID || r.isSuperseded(poll) {
		return nil
	}
	if poll.RunID != held.successorRunID && !failpoint.IsEnabled("fence_offered_twice") {
		return nil
	}
	return held.fence
}

// isBlockedByFence reports whether the fenced voter has returned, and neither the holder nor an arbiter releases the fence.
func (r *replica) isBlockedByFence() bool {
	fence := r.recovery.Fence
	return fence != nil && (r.recovery.Phase == recovery.PhaseActive || r.recovery.CheckVouch() == nil) && r.raft.GetLeader() == 0 &&
		r.hasReceivedWithin(fence.Fenced, fenceTimeout) && r.manager.clock-r.fencing.holderResponseAt >= fenceTimeout
}

func (r *replica) describeFenceWait() string {
	fence, cluster := r.recovery.Fence, r.manager.config.Cluster
	var arbiterNames []string
	for _, arbiter := range fence.Arbiters {
		arbiterNames = append(arbiterNames, group.GetNodeName(cluster, arbiter.Node))
	}
	return fmt.Sprintf("waiting for voter=%s or one of witnesses=%v to record the return of voter=%s; start or reconnect them, or run `escrowd cluster vouch --site %s`, "+
		"which can oversell if a disk was wiped, restored or damaged", group.GetNodeName(cluster, fence.Holder.GetNode()), arbiterNames,
		group.GetNodeName(cluster, fence.Fenced.GetNode()), cluster.Sites[r.shard.GetSiteIndex()].Name)
}
