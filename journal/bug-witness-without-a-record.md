# In a cluster of one site, witnesses without a record confirmed old disks

**Found by** a model that compared the guarantees with the code, on real processes.

**How it showed.** Three voters rebooted on old disks, and the only witness on an empty one. 9,020 of 9,000 units were sold.

**Cause.** A read quorum of local witnesses was complete once all had responded, whatever they knew.

**Fix.** At least one of them must have a record.

**Cost: a new stall.** A power loss that also destroys the disk of a shard's only witness needs a vouch. So does one before a site's first spare has had a report.
The voters' disks and every response are the same as after a restore. `TestWholeSiteRestarts` expected four nodes to serve in that case; it now has five, and
`TestPowerLossThatDestroysTheOnlyWitnessNeedsAVouch` covers four.

**Tests.** `TestOneSiteOnOldDisksWithAWipedWitnessSellsNothing` fails under `local_witnesses_without_records`, and `restore.pml` under `bug_one_site_without_records`.
