# An uncreated shard failed a backup, and made a recovery ask for consent

**Found by** a model that reviewed the fixes for uncreated shards, in the simulator.

**Symptom.** Between `node add --shard` and the bootstrap, `cluster backup` failed. `cluster recover --site` retired that shard too, needed `--accept-loss` for it, and timed out if its registrar was an uncreated shard on a dead machine.

**Cause.** Both commands took every shard of the file for one that has served.

**Fix.** By rule 2 of [growth](../spec/growth.md), a shard has never served if a registrar that serves has not committed its map version. A backup skips such a shard while its copy is empty, and checks again at each pass.
A recovery leaves it to the bootstrap, if no responding node has evidence of a commit either. With such evidence the bootstrap would refuse, so the shard is retired as before.

**Failed attempt.** At first any mark on a disk counted as evidence. The halt of the site's other shards marks the uncreated one as suspected, so a repeat of the command retired it.

**Not chosen.** Retiring the shard without consent. The new incarnation's registration raises the registrars' versions, so a repeat would have no proof.

**No fix.** A recovery still needs consent if an added site does not respond, although none of its shards was created. Its nodes can have run, and then can hold the only copy of a remotely durable write, as
`TestSiteWithoutCreatedShardsCanHoldTheOnlyCopyOfARemotelyDurableGrant` shows. The surviving nodes look the same if they never started.
If no registrar survives, nothing shows that the shard never served, so it is created or recovered before the settlement.

**Cost.** One appended field in a node's report. While a node of the previous release responds, a recovery retires the shard as before. A backup asks one shard per site before each pass of an added shard without records.

**Tests.** `TestBackupSkipsAnAddedShardOnlyUntilItServes`, `TestRecoveryLeavesAnUncreatedShardToTheBootstrap`, `TestRecoveryRetiresAShardThatWasCreatedButNeverServed` and `TestRecoveryWaitsForNoUncreatedShardOnADeadMachine`.

A second model reviewed the fix on real processes: a backup of a grown cluster of `121a5fa5` includes the added site, and a recovery beside an unstarted site finishes once its nodes run.

A third model restored a backup that listed an uncreated shard. No registrar survives then, so it needs consent, but the error advised `--from`, which had been given. It now says that the backup lacks the shard too: `TestRestoreNamesAnUncreatedShardAsAbsentFromTheBackup`.

A fourth model saw that error on real processes. With `--accept-loss`, the restore and the settlement then kept the backup's order.
