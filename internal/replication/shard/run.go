package shard

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
)

// A run is the life of a member from one start without proof to the next. A node that has run on a second machine
// can return to the first one's disk, which still matches that machine's watermark, or resume there from a pause.
// Its peers then know a later run id than its own.
//
// A run id has a counter in its high 32 bits. The low bits are random, since a lost disk can repeat a counter.

func (table runTable) getRun(member memberID) run {
	for _, known := range table {
		if known.Member == member {
			return known
		}
	}
	return run{Member: member}
}

func (table runTable) getID(member memberID) uint64 { return table.getRun(member).ID }

// beginRun discards the proof, if there is one, and starts a run that is later than previousID.
func (r *replica) beginRun(previousID uint64) {
	r.isProven, r.watermark = false, watermark{}
	r.recovery.runID = (previousID>>32+1)<<32 | uint64(r.manager.config.Random.Uint32())
	r.mergeRuns(run{Member: r.id, ID: r.recovery.runID})
	r.beginPollRound()
	// Polls carry the id before it is on disk. If the next process drew a lower one, a peer would void its proof.
	if stored := r.manager.loadWatermark(r.shard); stored.Member == 0 {
		r.manager.writeWatermark(r.shard, &watermark{RunID: r.recovery.runID}) // Without a member, it matches no disk.
	}
}

// mergeRuns keeps the latest run of each member. The next log record saves the result.
func (r *replica) mergeRuns(runs ...run) (hasChanged bool) {
	for _, reported := range runs {
		previous := r.runs.getRun(reported.Member)
		reported.ID, reported.RecoveredID = max(reported.ID, previous.ID), max(reported.RecoveredID, previous.RecoveredID)
		if reported != previous && !r.newest.hasRemoved(reported.Member) {
			isObsolete := func(known run) bool { return known.Member == reported.Member || r.newest.hasRemoved(known.Member) }
			r.runs = append(slices.DeleteFunc(slices.Clone(r.runs), isObsolete), reported)
			r.hasUnsavedMembers, hasChanged = true, true
		}
	}
	return hasChanged
}

// listReportedRuns omits each RecoveredID unless both disks hold this incarnation. An empty one could pass on another's.
func (r *replica) listReportedRuns(received *envelope) runTable {
	if r.rowIncarnation != 0 && received.Incarnation == r.rowIncarnation {
		return received.Runs
	}
	runs := slices.Clone(received.Runs)
	for index := range runs {
		runs[index].RecoveredID = 0
	}
	return runs
}

// learnRuns saves the runs that a peer reports, before any later poll answer leaves.
func (r *replica) learnRuns(runs runTable) {
	if r.phase <= phaseActive && r.mergeRuns(runs...) {
		r.markFormerDisk()
		r.restartSupersededRun()
		r.writeLogRecord(nil)
	}
}

// recordRecoveredRun waits until diskRunID is durable. Without witnesses, only the
// other voters' disks can later show that the member has left an earlier disk.
func (r *replica) recordRecoveredRun() {
	runID := r.recovery.runID
	if r.phase != phaseActive || r.recovery.recordedRunID == runID || !r.isLogDurable() {
		return
	}
	r.recovery.recordedRunID = runID
	if r.manager.isReplicated() && len(r.selectIndependentWitnesses(r.newest.Voters).listConfirming()) == 0 {
		r.learnRuns(runTable{{Member: r.id, ID: runID, RecoveredID: runID}})
		r.sendVoterPolls() // They carry the runs. The next node of a move may stop before a heartbeat would.
	}
}

// markFormerDisk marks this disk if the member has recovered on another one since it last ran here.
func (r *replica) markFormerDisk() {
	recoveredID := r.runs.getRun(r.id).RecoveredID
	if r.log.getLast().Index > 0 && recoveredID > r.recovery.diskRunID && (!r.isProven || recoveredID > r.recovery.runID) {
		r.manager.addMark(r.shard, markSuspected)
	}
}

// isSuperseded reports whether the sender's member has a later run. A tombstone has no run id.
func (r *replica) isSuperseded(received *envelope) bool {
	return received.RunID != 0 && received.RunID < r.runs.getID(received.From) && !failpoint.IsEnabled("superseded_run_admitted")
}

// restartSupersededRun recovers again if the replica has heard of a later run of its member than its own.
func (r *replica) restartSupersededRun() {
	if latestID := r.runs.getID(r.id); r.phase <= phaseActive && latestID > r.recovery.runID && !failpoint.IsEnabled("later_run_ignored") {
		failpoint.Count("run_superseded")
		r.stopRaft()
		r.phase, r.deferred = phasePolling, nil
		r.beginRun(latestID)
		r.sendPolls()
	}
}
