# Damage to the last frame of two WALs loses a grant

**Found by** a model that compared the manual with [the cost of an earlier fix](bug-missing-files.md). **It is not fixed.**

**Symptom.** On three real nodes, one was down. The other two acknowledged a grant, and were killed at once and lost their watermarks. One bit of that grant's frame was flipped on each.
The shard resumed without a vouch, and the grant was `404`, in two runs of two. With one damaged disk it was kept.

**Cause.** A replicated node updates `wal.bounds` every 100 ms. Damage after those bounds that leaves no later frame header equals a torn write, which must be dropped.

**Attempt.** Updating the bounds before each acknowledgement, as with [`replicas = 1`](bug-single-replica-wal-tail.md), makes the test below pass. Every commit then takes two synced writes,
and seven other tests of storage and replication fail, among them `TestHandOverOutlastsSlowDisks`, `TestStallsCauseNoElection` and `TestWatermarksHaltASiteOnTheWrongDisks`.
Their causes were not traced, and the change was not kept.

**Test.** `TestKnownBugDamageToTheLastFrameOfTwoWALsLosesAWrite`.
