# A very slow leader kept its shard beside moderately slow followers

**Found by** a model that reviewed the [second write per flush](bug-damaged-wal-tails.md), on real processes.

**Symptom.** The followers' disks took about 20 ms per write. A leader whose disk hung was replaced after 3.7 s, and one at 2.5 s per write granted nothing for 30 s. Both took 0.6 s before that change.

**Cause.** A successor had to acknowledge within 60 ms, and an acknowledgement now takes up to four writes.

**Fix.** That limit is 120 ms, and 350 ms after a stalled write, which must also exceed four times the successor's longest recent wait.
Without any limit, `TestStallsCauseNoElection` had an election.

**Test.** `TestLeaderWithAStalledWriteYieldsToSlowFollowers` fails without the fix.

## Needless yields on erratic disks

The same model gave every disk a random 0 to 400 or 800 ms per write, under sparse load. Leaders changed in 2 of 7 runs, and a grant waited up to 10 s. Giving a yield the [longer timeout](bug-hand-over-loop.md) too left changes in 2 of 8.

**A wrong guess** was that one flush exceeds four times a follower's few samples. Ten simulated runs, each with 20 such periods, had 217 elections, and 219 without that rule.

**Cause.** The logs showed a leader's median of 150 ms beside a successor's quartile of 2 ms. Under sparse load the windows fill at different times, so the successor's still described the time before every disk became slow.

**Fix.** A follower also reports its last flush, or a longer one in progress, and the leader's median must be much higher than that too. The shorter of the last two flushes ended the elections at 400 ms, but left 113 at 800 ms.
The ten runs now have none at 400, 800 or 1,500 ms. At 150 ms one yield remained, after the disks were fast again. This was not repeated on real processes.

**Test.** `TestEquallySlowDisksCauseNoYieldUnderSparseLoad` is the former expected failure.

A second model reviewed this in the simulator. A single slow leader yielded at the same time in 15 cases with and without the new field, which an earlier release does not send.

**What remains.** That test failed once the simulated disks reported a size, so the disk budget was suspected. Its measurements only draw further random delays: of 40 runs with other seeds, each with 20 slow periods,
3 had a needless yield with the budget, and 3 without. The fix thus ends almost all such yields, and not all.
