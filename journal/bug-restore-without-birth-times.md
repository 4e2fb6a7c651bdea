# A restore on a file system without birth times oversold

**Found by** a model that analysed the documented losses. It was listed as a known issue.

**Symptom.** Three real nodes on ext4 with inodes of 128 bytes rebooted on a backup by `cp -a`, and sold 20 of 10 units.

**Cause.** [Every sign of a restore](bug-restored-files.md) was a birth time. Without those, a node wrote neither `origin` nor a canary.

**Fix.** ext4 and XFS draw a generation number for each new inode, and keep it across mounts, as NFS requires. Where a birth time is unknown, `origin` and the canaries hold that number instead.
It has fields of its own, so a kernel that begins to report birth times marks nothing. Earlier releases ignore them. The same restore now gets `503`, and a remount needs no vouch. XFS was not tested.

**Cost.** On such a file system, that of the canary, and a vouch after two directories were copied at once.

**Tests.** `TestRestoreWithoutBirthTimesIsMarked` fails without the fix. `TestPowerLossWithoutBirthTimesNeedsNoVouch` guards against a false mark.

## What remains

The first three are in `TestAssumptionRestoreThatKeepsEveryInodeIsNotMarked`. Each leaves the inodes and bytes that a correct execution leaves, which must resume without an operator.

| The restore | Its twin |
| --- | --- |
| Overwrites in place, from the current canary's second | A power loss at the time of the backup, and then `chown -R`, which sets the change times as the restore does. Only a new, synced inode per commit would tell them apart |
| Overwrites in place and omits `canary*`, after a power loss has emptied `canary` | The same. Syncing the canary would narrow this to the first row, for a commit of the file system's journal per second on each busy node. That was not tried |
| Is on a file system with neither birth times nor generations | A power loss at the time of the backup, on one that renumbers its inodes at a mount |
| Deletes `origin` and `canary*` | `escrowd dev` and the fixtures of earlier releases, which delete exactly these files to declare a copy current. Another way to declare that would permit a fix, and was not built |

## Review

A second model repeated the restore, and cut the power of two loaded sites on such an ext4 image 18 times without a false mark. Remounts of overlayfs, tmpfs and a bind mount caused none either.
