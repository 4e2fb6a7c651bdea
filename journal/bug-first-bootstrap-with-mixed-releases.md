# A first bootstrap with mixed releases isolates the older nodes

A model that tested stalls found it: a new cluster with some nodes on `121a5fa5` had 4 shards pending after 60 s.

## Cause

The first leader that serves chooses the [cluster version](cluster-version.md), if it has heard of none. In a new cluster that
was its build's highest (`initializeClusterVersion`), whatever its peers supported. A leader on this release chose 9, and nodes on `121a5fa5`
then dropped its packets. Shards that still needed a registration across the two releases waited. If an older leader's version 8 arrived first, all used 8.

The first suspects, the creation records of `7e10c59b` and `f9f10be4`, are not the cause: `e5ea840c` precedes them, and fails too.

## Measurements before the fix

Real processes, two sites of three nodes, a round trip of 80 ms, and the newer build's commands:

| Case | `3ec90432` | `e5ea840c` |
| --- | --- | --- |
| First bootstrap, one site on `121a5fa5`: timeouts after 12 s | 7 of 7 | 4 of 7 |
| Its repeat, after that site was upgraded on the same directories | 7 of 7 succeed | 4 of 4 succeed |
| `site add`, `node add --shard` and `recover --site` in a cluster that `121a5fa5` created, with half its nodes upgraded. The new or wiped nodes run the old build, the new one, or both. One run each | 9 of 9 succeed, and stay at version 8 | The same |

The outcome is a race, and these runs are too few to show that the rates differ. One bootstrap with `e5ea840c` succeeded although an older node was dropping packets.

## Fix

Every packet carries the highest version that all builds support of which its sender has heard, directly or not. One from `121a5fa5` lacks the field, and counts as 8.
The first leader selects no higher version. A shard serves only after its voters, its witnesses and a shard of every site have responded, so the leader has heard of those.

On real processes, with seven nodes in two sites, an older site, voter or spare was started early or late, and the command went to a node of either release.
Older nodes were isolated in 5 of 6 runs before, and in none of 18 after. A cluster without older nodes still starts at 9.

| Not chosen | Why |
| --- | --- |
| Start at the lowest version | Every new cluster would lack the fixes of version 9 until a finalization |
| Refuse mixed releases in the command or its node | Either can be the older release |
| Create nothing until every node has responded | A dead spare of a large site would block a bootstrap that succeeds today |

**Cost.** One byte per packet. A cluster whose running nodes have heard of an older build starts at 8, even if that has been upgraded since, and needs a finalization.

**Tests.** `TestNewClusterStartsAtAVersionThatAnIndirectPeerSupports` and `TestFirstBootstrapIsolatesNoSpareOfThePreviousRelease` fail without the fix.

**Review.** On real processes, a model's five clusters of only this release all started at 9, and kept it through an added site and a restore. A cluster of `121a5fa5` stayed at 8 through a rolling upgrade, a rollback and an added site,
until its finalization. One whose nodes were upgraded one at a time before the first bootstrap started at 8, as the cost says.

## Still open

In a large site, some shards need no response of a given node. If that first starts on `121a5fa5` after one of them serves, it cannot join until it is upgraded.
With ten shards in a site, that happened in 4 of 4 runs, and not in the 2 in which the node started with the others. `TestKnownBugLargeClusterSelectsItsVersionBeforeEveryNodeHasStarted` shows the cause.
