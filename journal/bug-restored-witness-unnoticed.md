# A witness that was restored without a reboot confirmed restored voters

**Found by** the developer of recovery, in the simulator, while it tested whether [a stall](bug-stalls-at-depth-three.md#the-remedy-outdated-current-records) was necessary.

**Symptom.** The voters rebooted on volume snapshots. Their witness got its snapshot too, but its machine kept running. It confirmed them, and a grant was `404`.

**Cause.** Only replicas had watermarks. A node whose replicas were idle, or which had none, did not notice that it had lost records.
The same inference failed the other way: a disk behind a replica's watermark outdated records that were current.

**Fix.** A witness stores a watermark for each record, after the sync and before the response. A record behind it is outdated, and one that matches it is current on any old disk.
It holds only the length of the record log and the membership's version, so an election on wrong directories outdates nothing. `spec/witness.pml` is the model.

**Failed attempts.** A checksum that is stored before the write proves a record current, but cannot tell a restore from a kill before the sync.
A watermark for the evidence that a halt saves put the latest directory behind it, and seed 9 stalled.

**Cost.** 16 bytes of tmpfs per shard of the cluster. A shard whose only witness is restored in this way while it is down needs a vouch, as with a wiped one.
The watermark file grows at the upgrade, so that one start does not check whether the file is a copy.

**Not covered.** A witness that reboots on its snapshot. A record of the node's own site gets its first watermark of a boot with the first report.

**Test.** `TestRestoredWitnessWithoutAReplicaConfirmsNothing` fails without the fix, and under `witness_watermark_ignored`.
