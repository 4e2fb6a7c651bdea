# One stalled flush delayed an election by 3 s

**Found by** seed 393 of the simulator. It was a regression of the [second synced write](bug-damaged-wal-tails.md).

**Symptom.** A shard had no leader 2.8 s after its last fault had ended.

**Cause.** The election timeout was at least three times the node's last flush. The only electable voter's disk had hung during its campaign, so its vote requests left with the longest
timeout, of 3.2 s. The other voters were still polling and ignored them. The next flush was fast, so the candidate no longer counted as backing off, and did not repeat them.

**Fix.** Elections use the shorter of the last two flushes. Using that for hand-overs too failed `TestDrainedLeaderWaitsForTheFlushesOfItsSuccessor`, so they keep the last one.

**Cost.** Disks that turn slow extend the timeout one flush later.

**Tests.** `TestOneStalledFlushExtendsNoElectionTimeout` and that seed fail without the fix.
