# Availability reads from tables of changes

**The code is only in history,** at `ddda961`. Apply it with `git diff 5e9fa35 ddda961 | git apply -3`. It is held back for these reasons:

- It has had no independent review, and no sweep of seeds has finished on it.
- In five `bench` runs on a saturated machine, 2 to 47% of the reads failed. The cause is unknown.
- A revoked token can read through the proxy for up to 1 s, and a cold status can wait 6 s instead of 3.
- It predates recovery and placement. `PoolFigures` needs `Quarantined`, a new incarnation needs a new snapshot, and `WritePoolStatus` needs `available_by_site`.

## Problem

Each node [polled every recently read pool](pool-status.md) in every site, changed or not. With 13,200 skewed pools most reads missed that cache: one cost 2,400 peer
messages on 200 nodes, and 40,000 a second failed a fifth to a third of the buyers on six nodes. Lists had a second cache, and scanned every shard.

## Design

Shards send changes, and each reader has a table of all pools: see `spec/availability.md` of that commit. One type, `poolview.Table`, is all four levels.

| Option | Verdict |
| --- | --- |
| Push changes | Not built. A source would keep state for each follower. A poll reuses the routing and failover of requests, and its send time dates the response |
| Each node follows every site | Not built. It sends each change between sites once per node |
| Send deltas of the counters | Not built. Whole rows are idempotent, so requests can overlap, and a snapshot is the changes since version 0 |
| Rows of `PoolCounters` | Calculated at over 300 bytes per pool. `PoolFigures` keeps the rare fields behind a pointer |
| One request at a time between sites | The round trip would count twice in the age. With overlapping ones, reads never wait at 450 ms (`TestPolledReadNeverWaitsForDistantSites`) |
| The term as a shard's epoch | A restore can repeat a term, so each term draws a random epoch |
| The proxy serves incomplete figures too | Not built. Relaying them leaves all waits and fallbacks in the node. During a cut, a proxy's reads thus cost what they did before |
| Audit pages take their names from the table | Rejected: an audit should not depend on what it may have to check. Their scan stays, without a cache |

## Measured

15 nodes in five sites on one otherwise idle 32-core machine, with data on tmpfs, 13,200 pools (Zipf 0.8) and 1,000 buys a second. Each cell has three alternating runs,
of 3 s each after a warm-up. They checked only status codes and `complete`. CPU is net of the same run without reads. The host withheld 18 and 8 CPU-seconds in two runs before the change.

| | Before | After |
| --- | --- | --- |
| CPU per read at 30,000/s, µs | 548, 571, 563 | 67, 76, 90 |
| The same, over a health check's | 11.9, 10.6, 12.2 | 1.19, 1.59, 1.44 |
| Read p50, ms (a health check: 0.24 to 0.27) | 111, 114, 114 | 0.26, 0.27, 0.30 |
| Peer messages/s at 3,000 reads/s (4,400 without reads) | 59,000 to 60,000 | 5,100 to 5,300 |
| The same at 30,000 | 115,000 to 126,000 | 5,000 to 5,100 |
| Buyers' p99 at 30,000 reads/s, over that without | 11.0, 11.3, 11.7 | 1.06, 1.03, 1.12 |
| Proxy CPU per read at 5,000/s, µs | 78% failed | 44, 42, 50 |
| A list of 325 pools, ms | 157 to 164 | 1.1 to 1.3; a node's first: 254 to 332 |
| A list of 13,200 pools, ms | 570 to 756; 3 to 5 if cached | 9 to 24 |

130,000 pools and 200 nodes were not measured. On a saturated shared machine, five runs of `escrowd bench` with reads, two of them with random faults, found no stale
complete status. But 2 to 47% of their reads failed, and in the worst run almost none was complete.

## What went wrong

- The attempt rate decays exponentially, so a pool with one sale was still sent as changed 30 s later, with a rate of 1e-43. Rates under 0.1 are now 0.
- A node whose whole site was down gave up before it had tried another site, and then did not wait for that site's table to load. The old tests of first reads found both.
- The checker's bounds on a pool's allocation net a grant against a release of the same tick, but a sum over shards can see either alone. It now keeps both directions.

## Costs

- An aggregator keeps each shard's and each site's part of every pool, about 130 bytes each (calculated), beside two tables.
- A cold node loads all pools for its first read, and takes 5 s instead of 3 s if its whole site hangs.
- A new pool's first status waits for the polls, and not for two round trips.
- Behind a balancer that picks another node for each request, a proxy's table never stays current. It then limits its snapshots, and relays.

## Earlier bugs

| Entry | Now checked by |
| --- | --- |
| [A polled list never recovered](bug-polled-list-never-recovers.md) | `TestSlowScansDoNotOverlapAndAreComplete`, and `TestBurstOfDistinctFiltersIsBounded`, which now allows one read per shard |
| [Unbounded reads](bug-unbounded-reads.md) | Its tests, `TestBurstOfLongListsIsBounded` and `TestUnreadListsAreBounded` |
