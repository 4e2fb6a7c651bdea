# A disk that was known to be damaged or old still confirmed others

**Found by** models that analysed the known losses and tested storage, on real processes.

**How it showed.** Two WALs were damaged beside a lagging voter, and the shard elected that voter with no operator: 9,015 of 9,000 units were sold.
So it did when one damaged node restarted before a vouch. A missing checkpoint or a disk behind its watermark never refused a vouch.

**Cause.** A node forgot what it had learned. The poll counted every log that was not empty, and the vouch read a counter of the current process.

**Fix.** The file `marks` holds, for each shard, the reasons why the disk may lack synced writes. It is written before the step that erases the reason,
and a mark ends when the replica has caught up durably. A marked disk counts as empty in a poll. Two unmarked disks share one with every commit's quorum.

| Mark | Refuses a vouch | Ends if the watermark matches |
| --- | --- | --- |
| Damaged or missing files | Yes | Yes |
| Behind the watermark, or the shard has halted on it | Yes | No |
| Another shard has halted on the directory, or only an election is known to be missing | No | No |
| [Copied files](bug-restored-files.md) | No | Yes |
| A voter that began to catch up from an empty log | No | Yes |

An empty directory stays the operator's way to give a disk up, after which a vouch is possible.

**Rejected.** Marking a replica that hears of a later run of itself. After a halt that later run is the *old* disk's, so the latest directories would be marked as they return.
Keeping the mark in the WAL, which would order it with the replica's other writes: it must be durable before a damaged WAL is truncated.

**Cost.** Two damaged disks of one shard stop it until one is repaired or emptied; it reports a halt. A power loss within milliseconds of a vouch for marked disks needs a second vouch.

**Tests.** `TestTwoDamagedDisksElectNoLaggingVoter`, `TestDamagedDiskRefusesAVouchAfterARestart`, `TestDiskBehindItsWatermarkRefusesAVouchAfterAReboot` and
`TestPartlyRefilledDiskConfirmsNoOther` fail under the failpoint `disk_not_marked`, and `restore.pml` under `bug_marked_disk_counted`.
