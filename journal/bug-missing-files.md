# A missing checkpoint or WAL segment went unnoticed

**Found by** a model that tested storage on real processes.

**Symptom.** A node lost its checkpoint, or its first WAL segment, and rebooted beside a lagging voter. It logged nothing, a vouch
succeeded, and acknowledged grants were `404`.

**Cause.** A missing checkpoint looked like a replica that had never existed. A WAL without its first segments looks like one that has been
checkpointed, and without its last ones like a shorter one. Records that did not continue their checkpoint were skipped silently.

**Fix.** Each of these is logged as damage, and marks the disk until it has caught up:

- A checkpoint is missing beside its record log, or for a founding member beside a WAL that has frames. Or it is another shard's.
- The WAL does not cover `wal.bounds`, which holds its first required segment and a durable sequence number, or has no segment at all.
- A record does not continue its replica's checkpoint. That also covers directories of earlier formats, which have no bounds.

**A hole in the first fix**, found by a model that reviewed it on real processes. On a node that had been drained and undrained, the missing checkpoint was
replaced by the founding member. That learned of its removal, and a tombstone cleared every mark, so the vouch succeeded again. A tombstone now keeps the damage mark until a
successor has caught up. A tombstone keeps the quarantined files too: the same model showed that one lagging peer could otherwise have them deleted. So if the shard really has left the node, an operator deletes them.
`TestMemberThatHasReturnedKeepsItsDamageMark` and `TestTombstoneKeepsQuarantinedFiles` show it.

**Rejected.** A first segment number in each checkpoint gives false alarms, because a start deletes empty segments, and it misses a lost last
segment. Writing the bounds at start would give one too, if an operator returns an unconverted node to the previous build, which does not
maintain them. They are first written after the first frame.

**Cost.** One more synced block per 100 ms while a replicated node writes, and before it retires segments. No commit waited for it, so the loss
of only the last 100 ms of a WAL looked like a torn tail, until [every flush saved the bounds](bug-damaged-wal-tails.md). At 2,000 grants/s on three nodes, neither waits nor CPU changed beyond the noise.

**Tests.** `TestDamageIsMarkedAndKeptUntilTheReplicaHasRecovered` and `TestWALReportsTheLossOfAnyUsedSegment`.
