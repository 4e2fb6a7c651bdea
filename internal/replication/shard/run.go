package shard

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// A run is the life of a member from one start without proof to the next. A node that has run on a second machine
// can return to the first one's disk, which still matches that machine's watermark, or resume there from a pause.
// Its peers then know a later run id than its own.
//
// A run id has a counter in its high 32 bits. The low bits are random, since a lost disk can repeat a counter.

// beginRun discards the proof, if there is one, and starts a run that is later than previousID.
func (r *replica) beginRun(previousID uint64) {
	r.recovery.IsProven, r.recovery.VouchDeadline, r.watermark = false, 0, watermark{}
	r.recovery.RunID = (previousID>>32+1)<<32 | uint64(r.manager.config.Random.Uint32())
	r.mergeRuns(group.Run{Member: r.id, ID: r.recovery.RunID})
	r.beginPollRound()
	// Polls carry the id before it is on disk. If the next process drew a lower one, a peer would void its proof.
	if stored := r.manager.loadWatermark(r.shard); stored.Member == 0 {
		r.manager.writeWatermark(r.shard, &watermark{RunID: r.recovery.RunID}) // Without a member, it matches no disk.
	}
}

// mergeRuns keeps the latest run of each member. The next log record saves the result.
func (r *replica) mergeRuns(runs ...group.Run) (hasChanged bool) {
	r.recovery.Runs, hasChanged = r.recovery.Runs.Merge(runs, &r.recovery.Newest)
	r.hasUnsavedMembers = r.hasUnsavedMembers || hasChanged
	return hasChanged
}

// listReportedRuns omits each RecoveredID unless both disks hold this incarnation. An empty one could pass on another's.
func (r *replica) listReportedRuns(received *envelope) group.RunTable {
	if r.rowIncarnation != 0 && received.Incarnation == r.rowIncarnation {
		return received.Runs
	}
	runs := slices.Clone(received.Runs)
	for index := range runs {
		runs[index].RecoveredID = 0
	}
	return runs
}

// learnRuns saves the runs that a peer reports, before any later poll response leaves.
func (r *replica) learnRuns(runs group.RunTable) {
	if r.recovery.Phase <= recovery.PhaseActive && r.mergeRuns(runs...) {
		r.markFormerDisk()
		r.restartSupersededRun()
		r.writeLogRecord(nil)
	}
}

// recordRecoveredRun waits until diskRunID is durable. Without witnesses, only the
// other voters' disks can later show that the member has left an earlier disk.
func (r *replica) recordRecoveredRun() {
	runID := r.recovery.RunID
	if r.recovery.Phase != recovery.PhaseActive || r.recovery.RecordedRunID == runID || !r.isLogDurable() {
		return
	}
	r.recovery.RecordedRunID = runID
	if r.manager.isReplicated() && len(r.recovery.SelectIndependentWitnesses(r.recovery.Newest.Voters).ListConfirming()) == 0 {
		r.learnRuns(group.RunTable{{Member: r.id, ID: runID, RecoveredID: runID}})
		r.sendVoterPolls() // They carry the runs. The next node of a move may stop before a heartbeat would.
	}
}

// markFormerDisk marks this disk if the member has recovered on another one since it last ran here.
func (r *replica) markFormerDisk() {
	recoveredID := r.recovery.Runs.GetRun(r.id).RecoveredID
	if !r.recovery.HasEmptyDisk(r.id) && recoveredID > r.recovery.DiskRunID && (!r.recovery.IsProven || recoveredID > r.recovery.RunID) {
		r.manager.addMark(r.shard, recovery.MarkSuspected)
	}
}

// isSuperseded reports whether the sender's member has a later run. A tombstone has no run id.
func (r *replica) isSuperseded(received *envelope) bool {
	return received.RunID != 0 && received.RunID < r.recovery.Runs.GetID(received.From) && !failpoint.IsEnabled("superseded_run_admitted")
}

// restartSupersededRun recovers again if the replica has heard of a later run of its member than its own.
func (r *replica) restartSupersededRun() {
	if latestID := r.recovery.Runs.GetID(r.id); r.recovery.Phase <= recovery.PhaseActive && latestID > r.recovery.RunID && !failpoint.IsEnabled("later_run_ignored") {
		failpoint.Count("run_superseded")
		r.raft.Stop()
		r.recovery.Phase, r.deferred = recovery.PhasePolling, nil
		r.beginRun(latestID)
		r.sendPolls()
	}
}
