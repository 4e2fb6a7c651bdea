# A very slow leader kept its shard beside moderately slow followers

**Found by** a model that reviewed the [second write per flush](bug-damaged-wal-tails.md), on real processes.

**Symptom.** The followers' disks took about 20 ms per write. A leader whose disk hung was replaced after 3.7 s, and one at 2.5 s per write granted nothing for 30 s. Both took 0.6 s before that change.

**Cause.** A successor had to acknowledge within 60 ms, and an acknowledgement now takes up to four writes.

**Fix.** That limit is 120 ms, and 350 ms after a stalled write, which must also exceed four times the successor's longest recent wait.
Without any limit, `TestStallsCauseNoElection` had an election.

**Test.** `TestLeaderWithAStalledWriteYieldsToSlowFollowers` fails without the fix.
