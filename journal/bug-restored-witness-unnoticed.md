# A witness that was restored without a reboot confirmed restored voters

**Found by** the developer of recovery, in the simulator, while it tested whether [a stall](bug-stalls-at-depth-three.md#the-remedy-outdated-current-records) was necessary.

**Symptom.** The voters rebooted on volume snapshots. Their witness got its snapshot too, but its machine kept running. It confirmed them, and a grant was `404`, also on four real processes.

**Cause.** Only replicas had watermarks. A node whose replicas were idle, or which had none, did not notice that it had lost records.
The same inference failed the other way: a disk behind a replica's watermark outdated records that were current.

**Fix.** A witness stores a watermark for each record, after the sync and before the response. It holds the commit point.
At a start, a record that is behind takes that point, and is then current on any old disk. `spec/witness.pml` is the model.

**Failed attempts.** A checksum that is stored before the write proves a record current, but cannot tell a restore from a kill before the sync.
Outdating a record that is behind was safe, but stalled `drain-0,REBOOT-AND-WIPE-CLUSTER,add-spare`, in which the wrong directories had received a later report.

**Cost.** 128 bytes of tmpfs per shard of the cluster.

**Not covered.** A witness that reboots on its snapshot. A record of the node's own site gets its first watermark of a boot with the first report.

**Tests.** `TestRestoredWitnessWithoutAReplicaHaltsRestoredVoters` and `TestRestoredWitnessesConfirmIntactVotersWithTheirWatermarks` fail without the fix. `TestRestoreDoesNotUndoASuccession` checks its limit.

## What a review found

A model that reviewed the fix showed both of these losses on real processes.

- **A regression.** The watermark file had grown, so its birth time was no longer at its end. A copy from before the upgrade then proved a restored directory.
  After a reverted upgrade, the earlier version erased the file. The witness watermarks now have a second file (`TestWatermarkSizeMatchesReleasedVersions`).
- **Surviving watermarks were still ignored** for a copied or damaged record, on an empty directory, and on a spare that had become a voter since its snapshot. Each now contradicts the voters.
  The model had checked only what a witness confirms. `TestSurvivingWatermarkOfAWitnessHaltsRestoredVoters` and `TestSurvivingWatermarkOfAPromotedSpareHaltsRestoredVoters` fail without the change.

A second review found that a former replica's watermark then halted a healthy shard at a plain restart, if a vouch had given its grants up. A later report now supersedes it
(`TestReportOfALaterTermSupersedesAFormerReplicasWatermark`). The model has no former replicas, so only tests cover both rules. An emptied witness [can still halt](bug-halt-after-false-vouch.md) such a shard.
