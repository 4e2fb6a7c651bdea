# A second bootstrap was refused only if an operator had copied a file

**Found by** models that reviewed [the earlier](bug-bootstrap-through-a-node-without-the-record.md) [fixes](bug-second-creation-of-an-added-site.md).

**Symptom.** Every node rebooted on an unmounted directory, and a job repeated the bootstrap through the API. A second cluster sold the same units if two voters lacked
`bootstrapped`. After a recovery of every initial site, an added site was created again even beside that file.

**Cause.** Only the command wrote a record, on the operator's machine. A bootstrap through the API left none, a node ignored the recorded map version, and one voter's record stopped only that voter.

**Fix.** Each founding voter syncs an empty file in `created-shards` beside its configuration, once the shard serves and before its first response, and at each start if the file is missing.
A voter with that record, or with a command's record that covers the shard, says so in its poll response, and then no voter creates the shard. The unit and the documented container make that one directory writable.
It has no flag, so the previous release still starts under the new unit.

| Rejected | Why |
| --- | --- |
| A record at the start of the creation | A power loss before the first commit would leave a new cluster waiting for a person |
| One record per node | The nodes of a host share it, and a bootstrap creates shards one by one |
| A name from the shard and its map version | A restore with a backup's configuration can add the same shard again. The name's hash therefore has the last recovery before the addition |

**Failed attempts.** That hash first counted all recoveries of an earlier map version. The numbers that a restore skips have version 0, so a recovery changed the name, and the test created the site again.
A record also counted as evidence of a new incarnation, so the repeat of a forced recovery retired that too.

**Cost.** One appended field in a poll response, which a voter of the previous release ignores. One or two syncs on the event loop per shard and machine. A `cluster_id` cannot be reused beside the records.

## What remains

No founding voter has a record: the machines are all new, or could write nothing outside their data directories and got no copy of `bootstrapped*`.
Every byte that a node can read then equals that of a new cluster, and the request equals the first one. Any rule at the nodes gives both the same response, so only the caller can differ.

A single-use token from `init` would be such a difference, but only the caller could use it up, since these nodes remember nothing. A caller that deletes its token can as well write `bootstrapped`, as the command does.
One that cannot, such as a job that starts from the same files each time, sends the same token again. So the token would protect only against callers that never had it.
It would also stop every first bootstrap from a configuration that `init` did not write, and the documented call of the API. It was not built.

**Tests.** `TestNodeRefusesASecondBootstrapThatNoCommandHasRecorded`, `TestNodeOfAnAddedSiteRefusesASecondCreationAfterARecovery`, `TestOneMachineWithCreationRecordsPreventsASecondBootstrap`,
`TestForwardedBootstrapCreatesNoShardBesideARecord`, and the model `creation`. `TestAssumptionSecondBootstrapOnEmptyDirectories` and `TestKnownBugBootstrapRecreatesAnUnrecordedSiteAfterARecovery` show what remains.
The unit's two new lines have not run under systemd.

**Review.** A model ran 40 first bootstraps on real processes, with kills, reboots and one wiped voter, in shared and separate configuration directories. Each finished when repeated.
So did those with a replaced machine, a read-only or full directory, a new `cluster_id` beside old records, and an addition after each of two restores. Both tests of one voter's record fail without the refusal. It found two regressions:

- **A hung configuration disk stopped the event loop.** With that file system frozen during a growth, the voters of the new shard hung, and the bootstrap timed out. The loop now waits 2 s at most, and not at all while an earlier operation hangs.
  Meanwhile the node counts as having a record, so it permits no creation. A record on such a disk is saved late, after the shard's first response. Test: `TestHungConfigurationDiskPreventsACreationWithoutBlocking`.
- **A stale `bootstrapped.map_version` prevented a growth.** The master copy was lost, a restore used the backup's configuration, and the nodes kept their copies. The next addition reused the recorded version, and its bootstrap was refused.
  An addition to a recovered configuration without any record now writes one, which `copy_files` distributes.
  Test: `TestAdditionToARestoredConfigurationWithoutARecordReplacesTheNodesCopies`.

**Second review.** On real processes, another model finished a first bootstrap and a growth on a frozen configuration disk. The records appeared after the thaw, and prevented a second bootstrap.
It found that the repair above lost grants. It wrote version 0, and so erased the nodes' record of every earlier addition. With `created-shards` unwritable, the initial site recovered and an added site unmounted,
the next growth created that site again, and its grant got `404`. The record now has the version before the addition. That case is then refused, and a growth after a restore still finishes, also if the backup lists an added shard.
Test: `TestAdditionWithoutARecordKeepsEarlierAdditionsRecorded`.

The cost: if that configuration already lists an uncreated addition, and the nodes have `bootstrapped`, they refuse to create it and name the file. The command cannot distinguish it from an unmounted one.
Finish the bootstrap before another addition.

**Third review.** On real processes, another model saw the second creation refused, and reproduced that cost. Without the later addition, the same bootstrap succeeded.
The status's advice, `cluster recover --site` with `--accept-loss`, let the bootstrap finish, and so did deleting `bootstrapped.map_version` everywhere. The deployment guide now has both.
The refusal stays: the only record that distinguishes the two cases is at the nodes, and the addition is an offline command. Tests: `TestKnownBugAdditionRecordsAnUncreatedSiteAsCreated`, `TestBootstrapCreatesAnUncreatedSiteAfterItsRecordIsDeleted`.
