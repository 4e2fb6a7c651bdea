# Restored files looked like a power loss

**Found by** a model that analysed the documented losses, on real processes.

**How it showed.** A site rebooted on copies from before a cut, or from before its last second. No witness knew better, and 9,020 of 9,000 units were sold.

**Cause.** Recovery compared only bytes. A restored file is a new inode, and its birth time cannot be copied.

**Fix.** The file `origin` holds the birth time of `identity`. If that has changed, the replicas are [marked](bug-damaged-disks-counted-as-logs.md).
`rsync` leaves the unchanged `identity` alone, but gives each WAL segment a birth time after its modification time, which no file that the node wrote has. That marks them too.
A watermark file holds its own birth time, and a copy of it is zeroed, so a restore that includes `--watermark-dir` proves nothing.

| Rejected | Why |
| --- | --- |
| The inode number | Some file systems change it at a mount, and a power loss must not need an operator |
| The change time | `chown -R` at each start changes it |
| Refusing a `--watermark-dir` outside a tmpfs | It would turn every restart there into a reboot |

**Cost.** Copying two of a shard's directories to new machines at once needs a vouch; one at a time, or on the same boot, does not.

The first version took a wall clock that had been set back for `rsync`, as a model that reviewed it pointed out. Such a write lowers the change time too, which a copy cannot,
so that is now compared (`TestPowerLossAfterTheClockWasSetBackNeedsNoVouch`).

`escrowd dev` deletes `origin` at its start, because a copy of its whole directory would otherwise never become ready.

**Not covered:** snapshots of volumes, file systems without birth times, and copies from before this version. See [undetectable losses](bug-undetectable-losses.md).

**Tests.** `TestSiteOnRestoredFilesElectsNoLeader`, `TestCurrentCopiesServe` and `TestRestoredCopyOfBootMemoryIsZeroed`. Both restores of files get `503` on real processes.

## Files that are overwritten in place

`cp -a BACKUP/. DIRECTORY` and `rsync --inplace` keep the inodes, so the first fix missed them, and listed them as a known issue.

**Fix.** The empty file `canary` is deleted and created at each start, and each second in which the WAL has grown. The node never writes it, so its modification time is its birth time.
A restore in place sets the modification time to that of the backup or of the restore. A difference of over 0.5 s marks the directory as a copy.
It now [holds its birth time](bug-restore-without-times.md) instead. The first version stopped the node if the creation failed, which a lack of descriptors can cause. It now logs a warning.

**Cost.** One unlink and one creation a second on a busy node, without a sync.

**Not covered:** a restore that omits `canary`, or that is from the canary's own second.

**Tests.** `TestSiteOnRestoredFilesElectsNoLeader` and `TestRestoreMarkerIsCreatedAnewWhileTheWALGrows`.
