# A very slow leader kept its shard beside moderately slow followers

**Found by** a model that reviewed the [second write per flush](bug-damaged-wal-tails.md), on real processes.

**Symptom.** The followers' disks took about 20 ms per write. A leader whose disk hung was replaced after 3.7 s, and one at 2.5 s per write granted nothing for 30 s. Both took 0.6 s before that change.

**Cause.** A successor had to acknowledge within 60 ms, and an acknowledgement now takes up to four writes.

**Fix.** That limit is 120 ms, and 350 ms after a stalled write, which must also exceed four times the successor's longest recent wait.
Without any limit, `TestStallsCauseNoElection` had an election.

**Test.** `TestLeaderWithAStalledWriteYieldsToSlowFollowers` fails without the fix.

## Still open: needless yields on erratic disks

The same model gave every disk a random 0 to 400 or 800 ms per write, under sparse load. Leaders changed in 0 of 6 runs before the second write, in 3 of 7 with it, and in 2 of 7 after the fix above, when a grant waited up to 10 s.
One flush probably exceeds four times a follower's few samples. Giving a yield the [longer timeout](bug-hand-over-loop.md) too left changes in 2 of 8 runs, and a wait of 7.9 s.
The lower limit is worse, since one slow disk then stops a shard. `TestKnownBugEquallySlowDisksCauseYieldsUnderSparseLoad` is expected to fail.
