# An intact witness that lags beside a restored voter confirms no other shard

**Found by** simulator seeds 9104010 and 9104560 on `badc6702`, and diagnosed by a model. It is open, and loses nothing.

**Symptom.** After the last fault, a shard without two proven voters reported that too many of its witnesses have no record, and stayed stopped.

| Seed | Witnesses of the stopped shards |
| --- | --- |
| 9104560 | `s0-3` had returned to its former machine. `s0-2` had only lost power |
| 9104010 | `s1-2` had returned to its former machine, and was wiped later. `s1-0` had only lost power. The third had a record |

**Cause.** The rebooted witness lagged in a shard of its own, in which the other node had an old disk. Together they were a quorum that lacked a commit, so `IsInQuorumBehind` made both outdate their witness records.
The stopped shard lost its leader before it had reported again. This is the documented cost of [a fix for a loss](bug-restored-witnesses-caught-up.md): neither node knows which disk is old. A vouch ends the stall.

**It is no regression.** That rule is in `121a5fa5`, where the directed test fails in the same way.

**Why the oracle reported it.** It permits this stall after a rollback, and then vouches. But `BackUpDisk` takes a stopped node's copy for a directory that was set aside, if the disk has been replaced since.
In both seeds another rollback came between a move and its reversal, so the oracle did not count the reversal as a rollback. Both seeds passed in an experiment that counted every restore as one.
That would also permit stalls after a directory is set aside, so the oracle is unchanged, and other seeds can fail in this way.

**An attempt.** Without the rule, the directed test passes. But `TestWitnessThatLagsBesideARestoredVoterMayBeRestoredToo` then loses a grant: its node 2 lags because it is restored too, and the running nodes have the same disks in both tests.
Knowing that the other node is old does not clear this one either, since nodes are restored together.

**Test.** `TestKnownBugIntactWitnessThatLagsBesideARestoredVoterConfirmsNothing` is expected to fail.

**Seen in a sweep.** Seed 44003834 (`base`) of `TestSeeds` on `9da88f4b` was the one failure among 5,000. One node of a site started on an old disk, the other two lost power, and under a second later every node of both sites did.
The other site's three shards then reported that too many witnesses have no record, and were still stopped after 60 s. A vouch resumed them. The simulator counted the lagging witness as outdated, but not the one with the old disk, so it expected progress.
That is this stall by its trigger and its status. The oracle was not changed, and the seed still fails.

[Retirement](witness-retirement.md) does not end this stall, since the witnesses respond. The seed passes on that code, but its pings change every seed's schedule, and the directed test still fails.
