# A snapshot in a new volume looked like a power loss

**Found by** a model that analysed the documented losses. It was listed as a known issue.

**Symptom.** A site rebooted on volume snapshots from before a cut, elected leaders, and sold the units of the lost grants again.

**Cause.** A snapshot keeps birth times. But a cloud restores it to a new volume, whose id the kernel shows to any process, and no node read that.

**Fix.** The file `origin` also holds a digest of the volume's id from `/sys/dev/block`. Another id of the same scheme marks the directory as a [copy](bug-restored-files.md), also on a file system without birth times.
Earlier releases read only the first 16 bytes, so there is no gate. A mark only prolongs a wait, so the models' safety results stand.

A false mark would make a power loss need an operator. So only three schemes count: the serial number of an EBS volume, the UUID of a Cinder volume, and a SCSI world wide name.

| Rejected | Why |
| --- | --- |
| The device's number or name | It follows the order of probing |
| Any serial number | It can name the attachment or the controller |
| NVMe's `wwid` | The kernel selects among several forms |
| Hyper-V's world wide names | Azure's guide to persistent device names does not list them, and no test could show that they survive a deallocation |
| The disks below LVM or RAID | They can be exchanged under a running node, so the next power loss would look like a restore |
| The file system's UUID | A snapshot keeps it |

**Cost.** Moving two of a shard's current volumes through snapshots at once needs a vouch, as copying their files does. With `replicas = 1`, one does.

**Not covered.** A rollback in place, a volume without such an id, and a snapshot from before this version. The first [has a twin](bug-undetectable-losses.md).

**Tests.** `TestSiteOnSnapshotsInNewVolumesElectsNoLeader` loses an acknowledged write without the fix. `TestPowerLossOnCurrentVolumesNeedsNoVouch` and `TestVolumeIDsDifferOnlyBetweenVolumes` guard against false marks.
All use a mock of sysfs or of the id. No cloud's volume was tested.

**Review.** A second model repeated the restore and its control on real processes with a mocked sysfs. It only read that the id is saved at a start alone: if the ids of two voters' volumes change under running nodes, or while
`121a5fa5` runs after a rollback, a power loss before their next start on this version needs a vouch.
