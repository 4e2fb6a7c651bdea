# Availability reads from tables of changes

## Problem

Each node [polled every recently read pool](pool-status.md) in every site, changed or not. With 13,200 skewed pools most reads missed that cache: one cost 2,400 peer
messages on 200 nodes, and 40,000 a second failed a fifth to a third of the buyers on six nodes. Lists had a second cache, and scanned every shard.

## Design

Shards send changes, and each reader has a table of all pools: see [the rules](../spec/availability.md). One type, `poolview.Table`, is all four levels.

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
