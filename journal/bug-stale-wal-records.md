# A node panicked at every start after a gap in its WAL

**Found by** a model that tested storage on real processes.

**Symptom.** A node recovered from a deleted WAL segment, and later installed a snapshot. Every later start panicked with `slice bounds out
of range`.

**Cause.** The replay skipped the records after the gap but left them in the WAL, and the replica drew their sequence numbers again. Once a
checkpoint had one of those numbers, the next replay took a record of the abandoned history for its successor.

**Fix.** A gap is damage: the replica is quarantined and starts empty under a new epoch, which orphans those records. Earlier builds may
have left reused numbers, so the replay treats two more things as a gap: an entry at or below the commit index, and a sequence number that
it has already replayed. A bounds check alone would have let a stale record replace the term and the vote.

**Cost.** Such a replica fetches its whole record log, and not only the suffix. Keeping the prefix needs a checkpoint before the event loop
runs, or a new kind of record, and the marked disk would confirm nothing anyway.

**Tests.** `TestRecordOfAnAbandonedHistoryIsNotReplayed`, and the gap in `TestDamageIsMarkedAndKeptUntilTheReplicaHasRecovered`.
The first script on real processes paused the follower for 25,000 grants, which [no longer needs a snapshot](bug-only-follower-needs-snapshot.md). With 300,000, `35de010` panics at
all three starts, and this build at none.
