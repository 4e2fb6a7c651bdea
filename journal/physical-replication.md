# The log carries rows, not commands

## Problem

The leader of a shard does much that is not a pure function of the log: it parks buyers, holds
leases, matches releases with buyers and reads clocks. It also has several batches in flight, so each
decision depends on writes that have not committed yet.

## Options

1. **Log commands, decide when applying.** Safe by construction, but the leader must predict each
   result to know what to propose and whom to park. That is a second copy of the ledger logic, and
   all three replicas run the first.
2. **Decide at the leader, keep an undo log** for a lost leadership. One copy of the logic, plus an
   inverse for every step, which runs only in the rarest case and so is the least tested.
3. **Decide at the leader, log the changed rows.** Followers store bytes. A new leader decodes the
   committed rows, and a deposed one drops its working state.

## Choice

The third. What it removed:

- No undo and no prediction. The leader is a sequential single-machine program whose output is held
  until the batch that was open has committed. One type, `outbox`, enforces that.
- No ReadIndex. A committed batch already proves that no newer leader existed when its output was
  computed, so a read just waits for the next batch, empty if need be.
- No pending releases in the log. A release that must wait has had no effect, so it can wait in
  memory. If the leader dies, the caller's retry starts it again.
- The replication layer knows nothing about pools, and is tested on its own.
- A pool that takes 500 grants in one batch writes its row once.

The costs are that an election decodes every row of the shard, and that a bug at the leader is copied
to the followers instead of being noticed by them. For the second, a shard's free balance is never
stored: it is derived from the counters at each election, and every debit checks it.

The first cost later caused election storms: see [failover-with-large-state.md](failover-with-large-state.md).
