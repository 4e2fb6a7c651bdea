# A restore by `rsync` without `--times` oversold

**Found by** a model that reviewed the [canary](bug-restored-files.md), and one that tested operator procedures, both on real processes.

**Symptom.** A cut-off site was restored with `rsync -r` or `-rc`. No node noticed, and 9,020 of 9,000 units were sold. Conversely, after a backup by `cpio -o -a`, a power loss needed a vouch.

**Cause.** `rsync` skips the unchanged `identity`, and its new files had equal birth and modification times, like the node's own. With `-c` it skipped the empty canary.
`cpio -a` truncates modification times to seconds, which can put them before the birth time.

**Fix.** The canary holds its own birth time. Each one therefore has other bytes, so every tool transfers it, and they match only the inode that they were written to.
A torn or empty canary marks nothing. A WAL segment's birth time is truncated to seconds before it is compared.

**Cost.** One unsynced write of 16 bytes a second on a busy node. A restore in place of a backup from the canary's own second is no longer noticed by its modification time.

**Tests.** `TestSiteOnRestoredFilesElectsNoLeader/rsync_without_times_or_in_place` and `TestPowerLossAfterModificationTimesWereTruncatedNeedsNoVouch` fail without the fix.
On real processes, `rsync -rpo`, `-rc --delete`, `-rc --inplace` and `cp -a` in place now give `503`, and `cpio -a` causes no stall.

## Power losses

A model that reviewed this on ext4 images found two more cases. A power loss brought a moved directory's copied canary back, so that an intact disk needed a vouch. It also left the canary empty,
so that a backup from before the next start revealed nothing. Each start now syncs the directory, and a second canary that lasts until the next start.
`TestPowerLossDoesNotRestoreACopiedRestoreMarker` and `TestRestoredBackupFromAfterAPowerLossIsMarked` fail without that.
