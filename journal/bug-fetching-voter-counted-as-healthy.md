# A voter that was fetching a snapshot counted as healthy

**Found by** a model that tested the operator's tools.

**Symptom.** With 1.5 million holds, the remedy for a halt returned the next directory too early in 4 of 4 runs. In one, that halted a serving shard.
The status said `serving`, and `escrowd_shard_voters` was 3, while one voter held almost nothing.

**Cause.** The count used the time of a follower's last progress, which each chunk of a snapshot advances. That is the right test for replacing a voter, but not for relying on it.

**Fix.** A healthy voter must also be proven, and need no snapshot. Only reports use the count. The remedy now needs five statuses in a row without a degraded shard,
since one can fall into an election.

**Test.** `TestVoterIsNotHealthyUntilItHasItsSnapshot`. Before the fix, the healthy voter had 2 of 256 rows.

**A test that the fix broke.** `TestFollowerWithHungDiskIsReportedAndReplaced` allowed 15 s from the report of a hung disk to the voter's replacement.
The fix moves the report from 5.95 s after the hang to 3.1 s, and the replacement stays at 18.4 to 18.5 s. The test now allows 20 s from the hang; it had allowed 20.95 s.

**Cost.** A shard is reported as degraded after an election, until each follower has acknowledged an entry.
