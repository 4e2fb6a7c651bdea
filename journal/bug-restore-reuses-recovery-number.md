# A restore reused the number of a lost recovery

**Found by** a model that tested backups with the event feed. After a restore with the backup's `cluster.toml`, a cursor from a later recovery got `400`, or skipped events.

**Cause.** A position names its incarnation by the count of recoveries in the file. When every node is lost, nothing shows that the file is outdated.

**Fix.** When no node has any log, the recovery first appends 16 empty ones, a form that the previous release accepts. The backup remembers the number in `last-restore`, and the next restore from it starts above that. A cursor of a skipped number continues at the start of the new incarnation.

A random tag in the cursor would not do: event ids and grant ids have the number too.

A cluster of one site lists no log before its retirement, so at first only `--from` marked its restore. Each node now also reports whether a replica has applied an entry. Watermarks do not count, since they outlast an emptied directory.

**Cost.** The first restore has incarnation 17.

**No fix in this format.** A number can still repeat if the file lacks more than 16 recoveries, or if two restores with that file use different copies of the backup. The command's inputs are then the same as without the lost recoveries,
so only a clock or a random number could differ. A position has 12 bits for the number, which is too few for either, and a larger gap only uses the numbers up sooner.

**Tests.** `TestRestoreOfEveryNodeSkipsTheRecoveryNumbersThatMayBeLost` and `TestRecoveryOfEmptyNodesWithoutABackupSkipsTheNumberOfALostRecovery`. `TestRestoreWholeCluster` now expects incarnation 17.

## A cursor detects a reused number

With a repeated number, a cursor's offset was taken for one of the new history. It got `400` inside a record, and skipped events at a record's start. That a tag cannot make ids unique was no reason to leave this silent.

**Fix.** An incarnation's first record has its wall-clock time. From cluster version 9, a cursor has the latest such time of each shard's log. A shard responds `400` if its log has an incarnation that started later,
with a number of at most the cursor's. A random tag would miss a cursor of a lost number 18 in a log that has 17 and 34. A cursor's time is the maximum of its log, so no wrong clock rejects a valid one.

**Cost.** 8 more characters for each shard in the cursors of a recovered site.

**Still open.** Ids repeat. A cursor without a time is not checked, and a restore whose clock is behind the lost recovery's start goes unnoticed.

**Tests.** `TestCursorOfALostRecoveryIsRejectedOnceARestoreReusesItsNumber` failed before. `TestCursorKeepsTheRecoveryTimeOfEachShard` covers the encoding.
On real processes, with two copies of a backup, 5 of 60 cursors skipped events before. Now all 60 get `400`.

**Review.** A model took real nodes through five recoveries, an upgrade from `121a5fa5`, a rollback, the finalization, a failover and an added shard. After each step it resumed every earlier cursor at each node and at the release's proxy,
and ran both releases' `escrowd events`. No cursor was rejected, and none skipped or repeated an event. All 60 cursors of a lost recovery got `400`.
A constructed cursor of 750 recovered shards passed a node, the proxy, nginx and HAProxy. One of 850 exceeds the 16 KiB of a request header.
