# The simulator expected progress from a shard whose only record was outdated

**Found by** the simulator, in seed 1035 of the variant `compaction`. A model that reviewed the allocator diagnosed it.

**How it showed.** In a cluster of one site, a shard had no leader 2 s after the heal, and asked for a vouch that the simulator did not give.

**Cause.** The oracle, not the product. After a power loss, one node's disk was rolled back before its replicas had recovered, so they had no watermark. A second node lagged in a shard that they share. It could not tell whose disk was old,
and outdated its witness records, as `spec/recovery.md` requires. It was the only witness with a record of the stalled shard. The oracle took any started node for one with watermarks, and in a cluster of one site it ignored outdated records when no witness could confirm.

**Fix.** The oracle applies that rule in both places, and the simulated operator vouches. It still derives everything from the injected faults.

**Review.** A second model found that this also outdated records beside a rolled-back node that had not started, which no voter can notice. The added condition now applies only to a running node.

**Test.** `TestRollbackOfAStoppedNodeOutdatesNoOtherRecord` and `TestRollbackBeforeFirstWatermarkRequiresVouchForWitnessedShard`. With the former oracle the latter fails in the same way on `121a5fa5`.
