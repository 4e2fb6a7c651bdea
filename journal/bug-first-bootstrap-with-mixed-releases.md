# A first bootstrap with mixed releases isolates the older nodes

Open. A model that tested stalls found it: a new cluster with some nodes on `121a5fa5` had 4 shards pending after 60 s.

## Cause

The first leader that serves chooses the [cluster version](cluster-version.md), if it has heard of none. In a new cluster that
is its build's highest (`initializeClusterVersion`), whatever its peers support. A leader on this release chooses 9, and nodes on `121a5fa5`
then drop its packets. Shards that still need a registration across the two releases wait. If an older leader's version 8 arrives first, all use 8.

The first suspects, the creation records of `7e10c59b` and `f9f10be4`, are not the cause: `e5ea840c` precedes them, and fails too.

## Measurements

Real processes, two sites of three nodes, a round trip of 80 ms, and the newer build's commands:

| Case | `3ec90432` | `e5ea840c` |
| --- | --- | --- |
| First bootstrap, one site on `121a5fa5`: timeouts after 12 s | 7 of 7 | 4 of 7 |
| Its repeat, after that site was upgraded on the same directories | 7 of 7 succeed | 4 of 4 succeed |
| `site add`, `node add --shard` and `recover --site` in a cluster that `121a5fa5` created, with half its nodes upgraded. The new or wiped nodes run the old build, the new one, or both. One run each | 9 of 9 succeed, and stay at version 8 | The same |

The outcome is a race, and these runs are too few to show that the rates differ. One bootstrap with `e5ea840c` succeeded although an older node was dropping packets.

## Still open

No fix was attempted, and no test shows it yet. The first leader would have to know every node's supported versions, or the bootstrap
would have to survey the nodes and refuse a new cluster with mixed releases. Starting at the lowest version instead would leave every new cluster
without the fixes of version 9 until a finalization.
