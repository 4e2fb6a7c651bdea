# A restore finalized an upgrade

**Found by** a model that tested the operator's tools. After the loss of all disks between a rolling restart and `finalize-upgrade`, the restored cluster had version 9, and the previous release refused to start.

**Cause.** A node took its empty directory for a new cluster, which starts at the build's highest version.

**Fix.** A node whose configuration has a recovery starts at the lowest version, unless a peer has a higher one. `cluster recover --from` raises the nodes to the backup's version before it copies any record.

**Cost.** A cluster that is recovered without any disk or backup, or from a backup that an earlier command wrote, needs `finalize-upgrade` again.

**Tests.** `TestRestoredClusterHasTheVersionOfItsBackup`.
