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
