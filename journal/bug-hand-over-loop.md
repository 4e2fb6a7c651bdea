# On slow disks, the return of leadership failed and repeated

**Found by** a model that reviewed the [second write per flush](bug-damaged-wal-tails.md), which had halved this bug's threshold, on real processes.

**Symptom.** Every disk took 200 ms per write, and a preferred node lost its shard once. The shard then had no leader for 2.5 s of every 4.8 s, and that had not ended after 36 s.

**Cause.** A hand-over timed out after at most 600 ms, before the successor had synced its campaign. The leader proposed again, the late campaign deposed it and lost, and the next leader tried again.

**Fix.** Except for a return to the preferred node, the timeout includes the election backoff, which follows the node's flushes. Leadership does not return while the median wait for a commit is 200 ms or more ([now the upper quartile](commit-path.md#it-exposed-two-faults-of-hand-overs)).
With writes of 160, 200 and 350 ms, the same case now has no further election.
The first version extended every hand-over. The same model showed that one earlier slow flush then made a failed return stop a quiet shard for 2.7 s; see `TestEarlierSlowFlushExtendsNoReturnOfLeadership`.

**Cost.** Leaders stay unevenly placed while a site is that slow.

**Tests.** `TestLeadershipReturnsOnlyAfterSlowDisksHaveRecovered` and `TestDrainedLeaderWaitsForTheFlushesOfItsSuccessor` fail without the fix.
