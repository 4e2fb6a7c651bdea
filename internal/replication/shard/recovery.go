package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// witnessTimeout is the time for which a poll waits for the witnesses that it does not require. Any of them may hold
// the only record of the latest commits.
const witnessTimeout = time.Second

// recovery is the state of the rules by which a started replica rejoins its group. A disk may be old or empty, so the
// replica needs positive evidence: its watermark, the other voters, or witnesses. spec/recovery.md has the rules
// and their models, and journal/recovery-evidence.md the reasons.
type recovery struct {
	pollRound
	// runID is the run that this process has continued or begun.
	runID uint64
	// diskRunID is the last run that has ended its poll on this disk. It is saved with the runs.
	diskRunID uint64
	// recordedRunID is that of the last recordRecoveredRun.
	recordedRunID uint64

	// witnessRecords holds the last response of each witness, in any round.
	witnessRecords map[topology.NodeID]evidence

	// target is the log position that ends phaseCatchingUp.
	target position
	// isLogLost means that in the last round no voter's log reached the evidence.
	isLogLost bool

	// conflict is evidence of another history that has decided requests which this one lacks. No log reaches it.
	conflict *commitPoint
	// forkTerm is the highest term of another history that the applied state covers, or 0. The next leader exceeds it,
	// because routes and leases follow the highest term.
	forkTerm uint64
	// hasRival means that the watermark or a witness knows another incarnation that has served.
	hasRival bool
	// isUnwitnessed is set until a leader has seen records on a read quorum of witnesses, which a new shard and one of
	// disk format 1 do not have. It is saved with the runs, and envelopes spread its end.
	isUnwitnessed bool
	// witnessedNodeCount is the number of the site's nodes when a leader last saw that. It is saved and spread likewise.
	witnessedNodeCount int

	// lastSender is polled as well. It may be the only member that an empty or a removed replica knows of.
	lastSender memberID
	// foreignSender is the last sender of another incarnation, and divergence the reason for phaseDiverged.
	foreignSender memberID
	divergence    string
	// isSuperseded is set if that reason is a later incarnation.
	isSuperseded bool
}

// beginRecovery compares the replayed disk with the watermark.
func (r *replica) beginRecovery() {
	if r.isRetired() {
		r.beginRetirement()
		return
	}
	if r.phase == phaseRemoved {
		return
	}
	r.readIncarnation()
	loaded := r.manager.loadWatermark(r.shard)
	r.learnEvidence(loaded.getEvidence())
	r.learnEvidence(r.manager.witness.getEvidence(r.shard).omitMembership())
	if r.matchesWatermark(loaded) && !r.getMark().isProofVoid() {
		failpoint.Count("watermark_matched")
		r.clearMark()
		r.isProven, r.watermark, r.recovery.runID = true, loaded, loaded.RunID
		r.beginPollRound()
		return
	}
	if r.isBehindWatermark(loaded) {
		failpoint.Count("disk_behind_watermark")
		r.logger.Warn("the disk lacks writes of this node's previous process", "last", r.log.getLast().Index, "committed", loaded.Committed.Index)
		r.manager.addMark(r.shard, r.selectMark(commitPoint{loaded.Committed, loaded.Records}))
	}
	r.markFormerDisk()
	r.beginRun(max(loaded.RunID, r.runs.getID(r.id)))
}

// completePollRound acts on the answers once they suffice. A later round replaces the target, which
// is unreachable if its only holder has lost an unacknowledged suffix since.
func (r *replica) completePollRound() {
	r.restartSupersededRun()
	switch {
	case r.phase > phaseCatchingUp || r.recovery.isComplete || !r.newest.hasMember(r.id):
	case len(r.listSilentVoters()) == 0 && slices.ContainsFunc(r.listPolledVoters(), r.hasNewRun):
		r.pollVotersAgain()
	case r.isPollComplete():
		r.adoptAnswers(r.findLongestLog(r.hasAnswered))
	case len(r.listSilentVoters()) == 0 || r.hasPolledQuorum(r.hasProof) || (!r.isHalted() && slices.ContainsFunc(r.listPolledVoters(), r.isHaltedResponder)):
		// One record proves a loss, so that needs no witness quorum. A halted voter has given up its proof.
		r.checkForLostLog(r.findLongestLog(r.hasAnswered))
	}
}

func (r *replica) isPollComplete() bool {
	haveAllAnswered := len(r.listSilentVoters()) == 0
	if failpoint.IsEnabled("poll_one_voter") {
		haveAllAnswered = len(r.recovery.answers) > 0
	}
	// Proven voters that are a quorum hold every committed change, so the membership is not a former one.
	if r.hasPolledQuorum(r.hasProof) {
		// A forgotten vote or acknowledgement may be known to just one voter. A learner has given none that counts.
		isVoter := slices.ContainsFunc(r.listPolledMemberships(), func(polled membership) bool { return polled.hasVoter(r.id) })
		return (haveAllAnswered || r.isProven || !isVoter) && (r.hasPolledQuorum(r.isActiveResponder) || (r.areProofsConfirmed() && r.awaitEvidence()))
	}
	if failpoint.IsEnabled("recovery_without_witnesses") {
		return haveAllAnswered
	}
	if failpoint.IsEnabled("shard_created_without_bootstrap") && r.canCreateShard() {
		return true
	}
	// An empty disk confirms nothing. If most are empty, the others may never have received what those committed.
	hasLogQuorum := r.hasPolledQuorum(r.hasLog)
	if failpoint.IsEnabled("empty_voter_counted") {
		hasLogQuorum = true
	}
	return haveAllAnswered && hasLogQuorum && !r.recovery.hasRival && r.hasWitnessQuorum() && r.awaitEvidence()
}

// areProofsConfirmed reports whether somebody could have contradicted the watermarks, which are stale on machines that
// the whole quorum has left and returned to. A voter that is past its own poll has heard of every later run. Otherwise
// only a witness can tell. A single replica is exempt, since one restart during a cut must not stop it.
func (r *replica) areProofsConfirmed() bool {
	hasPassedPoll := r.phase != phasePolling || slices.ContainsFunc(r.listPolledVoters(), func(id memberID) bool {
		return r.hasAnswered(id) && r.recovery.answers[id].HasPassedPoll
	})
	return hasPassedPoll || !r.manager.isReplicated() || r.hasWitnessQuorum() || failpoint.IsEnabled("timeout_confirms_watermarks")
}

// awaitEvidence reports whether a quorum that has been down may resume. It waits until every witness has responded, or
// witnessTimeout has passed since the round's first call.
//
// A node's replicas share a disk, so evidence against one applies to all. A shard that was idle since a backup could
// serve on it, but would then lose those writes when the latest directories return for a halted one.
func (r *replica) awaitEvidence() (mayResume bool) {
	r.recovery.witnessDeadline = cmp.Or(r.recovery.witnessDeadline, r.manager.clock+witnessTimeout)
	if failpoint.IsEnabled("witnesses_not_awaited") {
		return true
	}
	isWaiting := func(other *replica) bool {
		return (other != r && other.mayHalt()) || ((other == r || other.phase == phasePolling) && !other.haveAllWitnessesResponded())
	}
	return r.findHaltedNeighbor() == nil && (r.manager.clock >= r.recovery.witnessDeadline || !slices.ContainsFunc(r.manager.replicas, isWaiting))
}

// mayHalt reports whether a further response can halt the shard. A silent voter may be the only one to know that a write
// which an old disk lacks was committed.
func (r *replica) mayHalt() bool {
	isEvidencePending := r.isMarkedOld() && len(r.listSilentVoters()) > 0
	return r.phase <= phaseCatchingUp && r.leader == 0 && (isEvidencePending || r.lacksCommittedLog(r.findLongestLog(r.hasAnswered)))
}

// findHaltedNeighbor returns a halted replica of another shard on this node, or nil. None counts for a replica
// that supersedes a fork, since the directories that ran later are the wrong ones for it. A damaged one does not
// count, because its damage explains the halt. Nor does any for a shard that a recovery is creating, which is newer than the directory.
func (r *replica) findHaltedNeighbor() *replica {
	if failpoint.IsEnabled("halted_neighbor_ignored") || (r.recoveryNumber > 0 && !r.knowsOfCommit()) {
		return nil
	}
	// If another voter has resumed, a halt that is only possible must not deny it a quorum.
	isStopped := !slices.ContainsFunc(r.listPolledVoters(), r.isActiveResponder)
	for _, other := range r.manager.replicas {
		isBlocking := other.isHalted() || (isStopped && other.isHaltPending())
		if other != r && r.phase == phasePolling && r.recovery.forkTerm == 0 && isBlocking && other.getMark()&markDamaged == 0 {
			return other
		}
	}
	return nil
}

// isHaltPending reports whether the disk is known to be old, and only a silent voter can hold what it lacks.
func (r *replica) isHaltPending() bool {
	return r.phase == phasePolling && r.isMarkedOld() && r.lacksCommittedLog(r.findLongestLog(r.hasAnswered))
}

// isQuorumBehindEvidence reports whether a quorum of unmarked logs lacks a commit. One of their disks is then old, and only
// a silent voter delays the halt.
func (r *replica) isQuorumBehindEvidence() bool {
	return r.phase == phasePolling && r.lacksCommittedLog(r.findLongestLog(r.hasAnswered)) && r.hasPolledQuorum(r.hasLog)
}

// haveAllWitnessesResponded ignores the voters, so that one which is down does not delay the other two.
func (r *replica) haveAllWitnessesResponded() bool {
	voters := listNodes(r.listPolledVoters())
	return !slices.ContainsFunc(r.listSilentWitnesses(), func(id topology.NodeID) bool { return !slices.Contains(voters, id) })
}

// hasWitnessQuorum reports whether enough witnesses could have contradicted the voters. One without a record could
// not: it may be new or wiped.
func (r *replica) hasWitnessQuorum() bool {
	return !slices.ContainsFunc(r.listPolledMemberships(), func(polled membership) bool {
		witnesses := r.selectIndependentWitnesses(polled.Voters)
		hasRecord := func(id topology.NodeID) bool { return r.recovery.witnessHasRecord[id] }
		if !slices.ContainsFunc(witnesses.listConfirming(), r.shouldHaveRecord) || failpoint.IsEnabled("empty_witness_counted") {
			hasRecord = r.hasWitnessResponded
		}
		return !witnesses.hasReadQuorum(hasRecord, r.hasWitnessResponded) || r.mayHaveUnseenSuccessors(polled)
	})
}

// mayHaveUnseenSuccessors reports whether most of the voters are drained, and the nodes that would know of their
// replacement are silent. A site that is cut off tells only its local witnesses of one.
func (r *replica) mayHaveUnseenSuccessors(polled membership) bool {
	local := witnessSet{local: r.selectIndependentWitnesses(polled.Voters).local}
	return 2*countMatches(listNodes(polled.Voters), r.manager.isDrained) > len(polled.Voters) &&
		!local.hasReadQuorum(r.hasWitnessResponded, r.hasWitnessResponded) && !failpoint.IsEnabled("drained_voters_skip_local_witnesses")
}

// shouldHaveRecord is false for a spare of the shard's site that is newer than this disk. The shard served without it.
// A disk of an earlier format has a lower count than any site has nodes, and so cannot show that.
func (r *replica) shouldHaveRecord(id topology.NodeID) bool {
	nodeCount := r.recovery.witnessedNodeCount
	isNew := nodeCount >= r.manager.config.Cluster.ReplicaCount && id.GetSiteIndex() == r.shard.GetSiteIndex() && id.GetIndex() >= nodeCount
	return !r.recovery.isUnwitnessed && !isNew
}

// selectIndependentWitnesses omits the nodes of voters, and drained nodes, which may have been switched off.
func (r *replica) selectIndependentWitnesses(voters []memberID) witnessSet {
	return r.witnesses.excludeVoters(voters).excludeLocal(r.manager.isDrained)
}

func (r *replica) adoptAnswers(longest position) {
	r.recovery.target = slices.MaxFunc([]position{longest, r.newest.Position}, position.compare)
	highestTerm := max(r.hardState.Term, r.committed.Term, r.recovery.target.Term, r.recovery.forkTerm)
	for _, answer := range r.recovery.answers { // Computes a maximum, so the order is irrelevant.
		highestTerm = max(highestTerm, answer.Term)
	}
	r.recovery.isComplete = true
	wasPolling := r.phase == phasePolling
	if wasPolling {
		if r.log.getLast().Index == 0 && r.recovery.target.Index > 0 && r.newest.hasVoter(r.id) {
			r.manager.addMark(r.shard, markRefilling) // A part of the log must not count as a log after a restart.
		}
		// The vote is spent, since this member may have cast it before the restart.
		adopted := hardState{Term: highestTerm, Vote: uint64(r.id)}
		if failpoint.IsEnabled("vote_not_spent") {
			adopted.Vote = 0
		}
		r.phase, r.recovery.diskRunID, r.hasUnsavedMembers = phaseCatchingUp, r.recovery.runID, true
		r.adoptTerm(adopted)
		r.resetElectionTimer()
	}
	r.checkForLostLog(longest)
	r.checkCaughtUp()
	switch { // If there is a leader, its followers ignore the pre-vote.
	case !wasPolling || !r.canCampaign():
	case r.getRank() == 0:
		r.election.deadline = r.manager.clock
	case r.manager.clock >= witnessTimeout: // The preferred node has had that long to start.
		r.setElectionTimer(0)
	}
}

// lacksCommittedLog reports whether neither this log nor the longest of the other voters reaches the evidence.
func (r *replica) lacksCommittedLog(longest position) bool {
	return !r.reachesEvidence(longest) && !r.reachesEvidence(r.log.getLast())
}

// checkForLostLog halts the shard if the voters lack a commit that preceded their answers. A later commit is not in
// the answers of a healthy shard either, so it only begins another round.
func (r *replica) checkForLostLog(longest position) {
	wasHalted, isLacking, prior := r.isHalted(), r.leader == 0 && r.lacksCommittedLog(longest), r.recovery.priorCommit
	isCertain := r.recovery.conflict != nil || (!longest.reaches(prior) && !r.log.getLast().reaches(prior) && r.committed.reaches(prior))
	r.recovery.isLogLost = isLacking && (isCertain || failpoint.IsEnabled("halt_on_later_evidence"))
	if isLacking && !r.recovery.isLogLost {
		r.pollVotersAgain()
	}
	if r.isHalted() && !wasHalted {
		failpoint.Count("committed_entries_lost")
		r.markHaltedDirectory()
		r.manager.saveEvidence(r.shard, r.getEvidence()) // A reboot would erase the watermark that it may have come from.
		r.logger.Error("shard is halted because it has lost committed state", "reason", r.describeProblem())
	}
}

// needsAnotherDisk reports whether the shard cannot elect a leader before one of its nodes starts on another disk.
func (r *replica) needsAnotherDisk() bool {
	return r.isHalted() || (r.phase == phasePolling && !r.newest.hasQuorum(func(id memberID) bool { return !r.getMemberMark(id).isKnownLoss() }))
}

// isHalted reports whether no voter's log reaches the evidence.
func (r *replica) isHalted() bool {
	return r.phase <= phaseCatchingUp && r.recovery.isLogLost && r.leader == 0
}

// adoptTerm sets the term and the vote of next. Until they are durable, the replica's acknowledgements
// and votes are deferred like any others.
func (r *replica) adoptTerm(next hardState) {
	r.hardState.Term, r.hardState.Vote = next.Term, next.Vote
	r.writeLogRecord(nil)
	r.restartRaft()
}

// isElectable reports whether this replica may help to elect a log that ends at last.
func (r *replica) isElectable(last position) bool {
	return r.reachesEvidence(last) && (r.phase == phaseActive || !last.isBefore(r.recovery.target))
}

// checkCaughtUp may use the in-memory log, because no vote, poll answer or watermark leaves before it is durable.
func (r *replica) checkCaughtUp() {
	if r.phase == phaseCatchingUp && r.isElectable(r.log.getLast()) {
		r.phase, r.isProven = phaseActive, true
		r.deferWatermark()
		r.logger.Debug("replica has recovered", "term", r.hardState.Term, "last", r.log.getLast().Index)
	}
}
