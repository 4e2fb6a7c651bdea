# A restore ignored the newest logs of its backup

**Found by** a model that tested the operator's tools. `121a5fa5` has it too.

**How it showed.** The operator's files were saved between the two runs of `cluster recover`, so they had the file `recovering`. That recovery ended, and the cluster sold and was backed up.
After the loss of every disk, a restore from the saved files exited with 0, and 30 of 30 backed-up orders were `404`.

**Cause.** Only that file says whether an incarnation is still to be created, since empty disks cannot. So the command created it again. An incarnation inherits only from earlier ones, so the backup's log of the same number was dropped without a message.

**Fix.** A backup reads no shard until it has inherited its records, so a log of the current incarnation proves that it has served. Such a shard gets a further incarnation. That also holds if an attempt without `--from` has already created it again.

**Cost.** The restore then needs the new `cluster.toml` to be copied, as any other does.

**Test.** `TestRestoreUsesTheBackupOfAnIncarnationThatSeemsPending` failed before. The original reproduction now loses none of its 30 orders.

**Review.** On real nodes a model also restored with one and two sites after an attempt without `--from`, and after a further restore that the saved files lacked. No backed-up order was lost. The outdated file changed nothing in an intact cluster.
