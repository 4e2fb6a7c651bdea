# In a cluster of one site, witnesses without a record confirmed old disks

**Found by** a model that compared the guarantees with the code, on real processes.

**How it showed.** Three voters rebooted on old disks, and the only witness on an empty one. 9,020 of 9,000 units were sold.

**Cause.** A read quorum of local witnesses was complete once all had responded, whatever they knew.

**Fix.** At least one of them must have a record.

**Cost: a new stall.** A power loss that also destroys the disk of a shard's only witness needs a vouch.
The voters' disks and every response are the same as after a restore. `TestWholeSiteRestarts` expected four nodes to serve in that case; it now has five, and
`TestPowerLossThatDestroysTheOnlyWitnessNeedsAVouch` covers four.

**Tests.** `TestOneSiteOnOldDisksWithAWipedWitnessSellsNothing` fails under `local_witnesses_without_records`, and `restore.pml` under `bug_one_site_without_records`.

## Regressions that a review found

A model that reviewed the change on real processes found two stalls on intact disks, and one more oversell.

- **A wiped founder** was the only witness. Its empty replica polled the restored voters, and its response as a witness repeated their commit: 9,020 of 9,000 were sold.
  A response now says whether the node's own disk has a record (`TestWipedInitialVoterDoesNotEchoTheVotersAsTheirWitness`).
  A removed voter saves one before it deletes its log; without that, seed 19 of `TestRandomFaults` stalled on intact disks.
- **A new spare.** Three nodes stopped, a first spare was added, and all four started. A replica now saves how many nodes its site had when a read quorum last had records, and
  later nodes need none: the shard served without them (`TestSpareThatIsAddedDuringAStopNeedsNoRecord`). A restore from before the spare, whose disk is wiped too, looks the same.
- **A replaced witness.** An idle shard reported to it only after up to 30 s, and a power loss meanwhile needed a vouch. It now [repeats its report](bug-stalls-at-depth-three.md)
  every second (`TestIdleLeaderReportsToAWipedWitness`).

A second review found that a disk of an earlier format, which has no such count, took every spare for new, and oversold again. It now takes none for new
(`TestSpareIsNotNewToADiskOfAnEarlierFormat`), so a first spare that is added during the upgrade's own stop needs a vouch.
