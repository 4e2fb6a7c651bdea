package shard

import (
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
)

func (r *replica) applyCommittedEntries() {
	for r.raft.HasCommittedEntries() && r.manager.err == nil && !r.state.records.IsBacklogged() {
		if r.manager.setError(r.manager.wrapShardError(r.shard, r.raft.ApplyCommittedEntries(r.applyEntry))) {
			return
		}
		if r.recovery.GetNewest().HasRemoved(r.id) {
			r.replaceWithEmpty(r.id)
			return
		}
		r.compactLog()
	}
}

func (r *replica) applyEntry(logEntry raftnode.Entry) error {
	r.state.applied = logEntry.Position
	if logEntry.IsMembershipChange {
		r.applyMembershipChange(logEntry)
		return nil
	}
	if err := r.state.applyBatch(logEntry.Data); err != nil {
		return err
	}
	if !r.recovery.HasServed() {
		r.readIncarnation()
	}
	if r.leadership != nil {
		r.leadership.commitBatch()
	} else if r.raft.GetRole() == raftnode.Leader && logEntry.Position.Term == r.raft.GetTerm() {
		// This is the empty entry that opens the term. Only now can all the evidence be compared with the records.
		if r.poller.recheckEvidence(); r.recovery.ReachesEvidence(r.state.applied) {
			r.beginLeadership()
		}
	}
	return nil
}

func (r *replica) applyMembershipChange(logEntry raftnode.Entry) {
	next, hasChanged := logEntry.ApplyTo(r.state.membership)
	if !hasChanged {
		return
	}
	r.state.membership = next
	r.recovery.LearnMembership(next)
	if !r.raft.IsRunning() {
		return // The WAL is being replayed.
	}
	r.logger.Info("membership changed", "version", next.Version, "voters", r.manager.listNames(group.ListNodes(next.Voters)),
		"outgoing_voters", r.manager.listNames(group.ListNodes(next.Outgoing)), "learners", r.manager.listNames(group.ListNodes(next.Learners)))
	r.manager.counters.MembershipChanges++
	r.writeLogRecord(nil) // Saves the commit index, so that a restart does not wait for a former voter.
	r.raft.AdoptChange(logEntry)
}

// compactLog drops the applied entries that exceed the cache, except those that a leader retains for
// followers that are catching up.
func (r *replica) compactLog() {
	cacheSize := r.manager.config.Tuning.LogCacheBytes
	neededIndex := r.state.applied.Index
	r.raft.Compact(neededIndex, r.getMaxRetainedLogSize())
	if r.supervisor != nil {
		neededIndex = min(neededIndex, r.supervisor.getRetainedIndex())
	}
	r.raft.Compact(neededIndex, cacheSize)
}

func (r *replica) readIncarnation() {
	r.recovery.SetRowIncarnation(r.manager.config.ReadIncarnation(r.state.rows.Get))
}

// listPendingMemberships returns the results of the unapplied changes in the log.
func (r *replica) listPendingMemberships() (pending []group.Membership) {
	current := r.state.membership
	for logEntry := range r.raft.RangeEntriesAfter(r.state.applied.Index) {
		if next, hasChanged := logEntry.ApplyTo(current); hasChanged {
			current = next
			pending = append(pending, next)
		}
	}
	return pending
}
