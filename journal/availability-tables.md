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

Those runs are of the first version. [The manual](../docs/performance.md#availability-reads) has the current figures.

## Failed reads on a saturated machine

In five runs of `escrowd bench` on the first version, 2 to 47% of the reads failed. Three mechanisms were found in the code and changed. Their separate gains are not measured.

| Mechanism | Change |
| --- | --- |
| The generator counted a read as failed if it had no idle connection and 32 dials in progress per node. Grants in that state show as `not_sent`, and are repeated | It repeats an unsent read |
| While a table loaded, every read went to its pool's origin, on the event loop | 100 lookups a second per node |
| While a table lagged, every read waited up to 1 s, held a connection, and woke at each page | 64 wait, and the others get incomplete figures |

A comparison with and without the last two, with 15 nodes and the generator on two cores, decided nothing: five of six runs did not finish in 100 s, with either build.
In the sixth, which had them, 0.9% of the reads failed, and the only failed tries of grants were `not_sent`.

## Large clusters

- Three runs with 130,000 pools on 15 nodes had not created their pools after 85 s on 32 cores.
- 200 nodes on 18 shared cores were saturated by 15,000 health checks a second, in three runs. In the two that went on, no read of a cold table was served, and a node's `/metrics` timed out.
- At 3,000 a second, one run served every read, with a p50 of 2.4 ms against 0.7. Peer messages rose from 13,400 to 26,300 a second, and the grants' p99 from 18 to 106 ms.
  Over half of the nodes loaded their tables during that phase, by a mistake of the benchmark.

## The cost of idle polls

Each poll of a shard committed an empty entry, to prove that its leader was current: six synced writes, at the same instant for all shards of a site.

| Option | Verdict |
| --- | --- |
| Date a page by the last heartbeat that a quorum has acknowledged | Chosen. It costs no message. A follower holds its response for up to a tick, so an idle shard's figures are up to 200 ms older |
| Send heartbeats for each poll, as Raft's ReadIndex does | Rejected: it saves the writes, but not the four messages |
| Rely on the followers' election timeout as a lease | Rejected: a closed connection or a hand-over ends that early |
| A site's table responds after its next poll of the shards | Chosen, to win those 200 ms back. The two intervals used to add up |
| Poll the sites every 100 ms instead | Rejected: overlapping requests would send each change twice |
| Nodes poll every 200 ms, and not 100 | Chosen. With both changes, idle shards allow round trips of 380 ms before a read waits, and busy ones 600. It was 500 for both |

**Wrong guess: the commits were most of the CPU time.** On 40 nodes and four busy cores, polling took 0.52 cores and 1,800 messages/s with them, and 0.46 and 1,300 without (one run each).
The rest is about 350 µs of wake-ups per message, and the nodes' polls were 800 of those messages.

**They were the cause of the buyers' p99, though.** These are alternating runs of `benchmarks/reads -nodes 40 -rate 9000` on 32 cores and one disk, before and after all three changes.
The host withheld 304 and 206 CPU-seconds in the first pair, in which the old build never loaded its tables.

| 200 nodes | Before | After |
| --- | --- | --- |
| Grant p99 without reads, ms | 11.5, 6.8, 6.2 | 7.5, 6.2, 6.8 |
| Grant p99 beside reads, ms | stalled, 34.6, 48.1 | 7.1, 6.1, 6.7 |
| Cores for polling | stalled, 4.1, 4.5 | 1.5, 1.2, 1.6 |
| Peer messages/s for polling | stalled; 9,100; 8,600 | 4,200; 3,800; 4,200 |

## Cold loads

Five aggregators on four busy cores loaded 130,000 pools. Nearly all of the time went to allocation: a part had 128 bytes with pointers, each new one copied its row's others, and pages grew by `append`.
A rate that decays is now sent every second, and not twice. Parts now have 64 bytes and no pointers, in chunks, and a sum is found by a hash and added without copies.

| One run each | Before | After |
| --- | --- | --- |
| CPU-seconds of the load | 16 | 9 |
| Failed reads, of the 360 in the first 6 s | 195 | 5 |
| Grant p99 in the first 3 s; in the next 3 s, ms | 561; 100 | 399; 11 |

Three later runs, with more load on the machine, failed 16, 9 and 75. A third of the remaining time is the garbage collector's.

Reading single pools from all shards while the table loads was rejected. For a crowd, it is the old design's overload, at the worst time.

## Change rate

`go test ./internal/server/poolview -run NONE -bench ChangedRow -cpu 1` gave these costs per row, in three runs on a busy machine. The rates are calculated, for
1,000,000 attempts/s on 130,000 pools and 200 nodes of two cores. Pages merge a pool's changes, so the pool count bounds each link.

| Step | ns per row | Rows/s | Cores |
| --- | --- | --- | --- |
| An aggregator decodes and sums its shards and five sites | 546 to 567 | 1,200,000 | 0.7 |
| It encodes pages for 40 nodes | 112 to 118 | 26,000,000 | 3.0, and 1.2 GB/s |
| Each node decodes and copies | 743 to 774 | 650,000 | 0.5 |

**So this version did not reach that load**, and [a later one](#compact-rows-and-relays) is closer. A link between sites also carries only one page of 15,000 rows per round trip, half of what is needed.

| Option, not built | Why not |
| --- | --- |
| Fan out by a tree of degree 6 | It leaves 1.2 cores at the aggregator and 0.5 to 1 at each node, of two that also sell. Each level adds a poll interval to the age, and a parent's failure causes snapshots below it |
| Divide the pools among eight aggregators | Each node still copies every row, and polls eight times as often |
| Copy only the rows that a node reads | The right direction: a node would get 650,000 rows a second to serve 5,000 reads. But each row then needs its own age, and messages follow the reads again |

## Slow aggregators multiplied

`workloads/record-burst.json` ran at scale 0.1 on 200 separate two-core machines in five sites, whose hosts withheld up to 50% of the CPU time:
100,000 holds/s on 13,000 of 52,000 pools.

| | No reads | 100,000 reads/s |
| --- | --- | --- |
| Ordinary p99, ms | 156 | 782 |
| Elections | 16 | 190 |
| Reads | | p50 of 6 s; half incomplete |

Nine of the hot site's 40 nodes (0, 1, 13, 14, 15, 26, 27, 28, 39) spent 18 to 50% of their CPU in `applyPage`, with 260 to 440 MB resident. The other 31 spent about 4%,
with 170 MB. Those nine match the three replicas of each of the three candidates: followers had moved to every candidate, and elections had moved each candidate to its other replicas.

| Mechanism | Change |
| --- | --- |
| A poll that took 1 s (1.5 s between sites) was discarded, and its follower moved on. That cost a snapshot, and a cold candidate loaded everything. No follower ever moved back | A candidate that has responded is left only when the router reports it as unreachable, which takes about 1 s. A late page is applied |
| The timeout also marked the source as failing | A timer does that, and the request continues |
| Audits shared the table's selector, so an audit's timeout moved the table too. Three refusals moved a node to another site | The table has its own selectors, and a refusal counts for nothing |
| 64 reads could wait for a lagging table. The generator has about 9 connections per node, so all of them waited, and the other reads queued behind them | One waits while pages arrive stale, and none once the figures are 2 s old |

`TestSlownessStartsNoAggregatorAndNoSnapshot` delays each response by 2.5 s for 20 s, with ten followers in five sites. Before, all 15 candidates ran, and about 1,230 snapshots
were sent and mostly discarded. Now 5 run, and send none. **The run on 200 machines was not repeated**, so the gain for buyers is not measured.

| Option | Verdict |
| --- | --- |
| No read waits while pages arrive stale | Rejected: with round trips near 1 s, no status would ever be complete |
| Also wait for the late page of a shard | Not built. A slow shard would alternate between failing and current, and each change rewrites all its rows |
| No timeout for a candidate's first response either | Rejected: a cold node must respond within 3 s while its site hangs. Slowness during a first load can thus still start all three candidates |

## Compact rows and relays

That was not enough. On 80 separate machines, reads still took the ordinary p99 from 375 to 6,881 ms, with 93% of the statuses incomplete. Six of the hot site's 40 nodes spent 20 to 53% of their CPU on tables.
One had 30% in sums, 9% in scans of all rows for shards that seemed to fail, and 11% in encoding and decoding pages **on its event loop**. So a lagging aggregator stalled its own shard, whose followers started others.

### Roofline

A run with 975 pools and 7,500 attempts/s counted the rows. Scaled to the target, a site's shards send 320,000 a second, the five sites 1,600,000, and each node gets 520,000, of at most 650,000.
At about 50 bytes, one aggregator would send 1 GB/s. A node needs only its 5,000 to 13,000 reads a second.

| Option | Verdict |
| --- | --- |
| Copy only the rows that a node reads | Rejected on paper. A node reads most pools less than once a second, so most reads would wait for a message, and each row would need its own age |
| Divide the pools among eight aggregators | Rejected on paper. It is the only one that divides the sums too, but shards and nodes would get eight times the polls, also when idle, and each failure would hit some aggregator |
| Encode each page once | Not needed with relays, and it saves no bytes. Followers have different positions |
| Numbered rows, relays, and a bound on the CPU time | Built |

### Changes

The costs per row are from a busy machine. The other gains were not measured separately.

| Change | Gain |
| --- | --- |
| A table numbers its rows, and sends a name and settings only when they have changed. The rest is varints, encoded off the event loop | 12.5 bytes per row, and 7.3 between sites. The loop only copies bytes |
| Pages follow the row index, and not the version, so both sides access memory in sequence | With the above, a copy takes 90 ns per row for 750, and sending 55 for 115 |
| In a site of n > 10 shards, √n relays follow the aggregator, and the nodes follow them | 7 copies per sender for 40. A relay responds when its own page arrives, so it adds no interval to the age |
| One goroutine per process works on pages, and then pauses for as long | At most half a thread. An overloaded table merges more changes per page, and its statuses become incomplete |
| A follower leaves a candidate only after 3 s without a response | A stall of 2 s starts no aggregator and no snapshot |
| Each source lists its rows | A shard's failure or new term visits its rows, and not all |

A pass over the rows can take several pages, and then has the age of its first. In version order, a follower that was slower than the changes never got a last page.

Two sites of 40 nodes on an idle 32-core machine, with data in memory: 20,000 holds and as many reads a second for 12 s, on 10,400 pools. Three alternating runs, all of which passed the checks.
The host withheld 1 to 15 CPU-seconds per run.

| | Before | After |
| --- | --- | --- |
| Ordinary p99, ms | 97, 98, 79 | 68, 76, 56 |
| Elections | 11, 10, 10 | 0, 0, 0 |
| Incomplete statuses, of 240,000 | 27,745; 812; 2,572 | 0, 0, 0 |
| Read p99, ms | 426, 133, 211 | 94, 89, 91 |
| The busiest node: cores; MiB | 0.65 to 0.93; 137 to 143 | 0.51 to 0.53; 80 to 83 |

**Relays cost CPU time when few pools change.** In three alternating runs of `benchmarks/reads -nodes 40 -rate 9000 -duration 2s`, the upkeep of 200 nodes took 2.1, 1.9 and 1.8 cores in all,
against 0.9, 1.3 and 1.6 before. The grants' p99 beside the reads was 5.6 to 6.4 ms, against 6.0 to 6.8, and every status was complete.

### On separate machines

80 two-core machines, 40 of them in the hot site and ten in each other, got 100,000 holds and as many reads a second, with 78,000 pools of which 13,000 changed. In two runs the ordinary p99 was 148 and 162 ms,
against 6,881 before and 109 and 117 without reads. **But two thirds of the statuses were incomplete**, from about the eighth second on. Samples in the hot site lacked two of the small sites, and not the most distant one.
Their aggregators were not profiled, so the cause is not proven. Three suspects were changed afterwards, and **that build has not run on separate machines**.

| Suspect | Change |
| --- | --- |
| A shard marked all its decaying pools as changed at the same instant of each second, also those that it had just sent. In a site of ten shards that is over a page each | Each pool has its own deadline, a second after its last row |
| A site responded after its shards' first pages, which renew no age. That added 200 ms | It waits for their last pages |
| A busy aggregator's site totals queued behind its sums of the cluster, and paused for the time that those had waited for the CPU | They have their own turns and pauses |

### What remains

**The target is still missed at the aggregator**, which [would need 1.5 cores](../docs/performance.md#availability-reads). Two thirds of that is summing the sites, at 650 ns per row: each site has its own order of the rows, so each costs several cache misses.

| Tried, and not kept | ns per row |
| --- | --- |
| Store a page's parts, and then sum the changed rows in index order | 527 and 645, against 607 and 838 in other minutes. The sums still read 500 bytes per row |
| Add only the difference, if the flags are equal | 374 to 396, against 612 to 699 in alternating runs. It is a second way to sum, and still leaves 1.1 cores |

The next step would be to divide the pools among aggregators that only the relays poll. The sales [saturate](record-on-sale.md#separate-machines) at about the same third of the target.

- **Wrong guess: the bound would protect grants during a cold load.** With 130,000 pools on five nodes and four busy cores, their p99 was 309 and 363 ms, against 381 before, and 68 and 98 of 180 reads were not served, against 50.
  40% of that CPU time is the garbage collector's, which the bound does not cover. Each node there also holds its site's whole ledger.
- Followers do not move back. That would cost snapshots and incomplete statuses in a healthy cluster, and would repeat without end if only the follower cannot reach the first candidate.
- An election still moves an aggregator to a cold node. Its relays pass on only the rows that differ.

## What went wrong

- The attempt rate decays exponentially, so a pool with one sale was still sent as changed 30 s later, with a rate of 1e-43. Rates under 0.1 are now 0.
- A node whose whole site was down gave up before it had tried another site, and then did not wait for that site's table to load. The old tests of first reads found both.
- The checker's bounds on a pool's allocation net a grant against a release of the same tick, but a sum over shards can see either alone. It now keeps both directions.

- Callers shared a list's body only for 100 ms or one revision. On a slow machine 100 stalled readers of one list thus held 100 copies, and got `503`. Unsent lists are now shared by content.
- A page's size estimate omitted the id of a pool's last close call. With long ids, a page of closed pools could exceed the limit of a packet, so that no table would load.
- A relayed read's success was the proxy's proof of a token, which a token for only some pools would also have passed. The proxy now asks the route of the changes.
- `available_by_site` counted moving units in two sites. The excess now comes off the largest share.

The promise check finds 93 stale figures in its scenario `cuts` if the limit on the age is raised to 2 s, and none in 16 runs of the real build.

## Costs

- An aggregator keeps each shard's and each site's part of every pool, 64 bytes each, beside two tables.
- A cold node loads all pools for its first read, and tries another site after one failure, to respond within 3 s if its whole site hangs.
- A new pool's first status waits for the polls, and not for two round trips.
- Behind a balancer that picks another node for each request, a proxy's table never stays current. It then limits its snapshots, and relays.

## Earlier bugs

| Entry | Now checked by |
| --- | --- |
| [A polled list never recovered](bug-polled-list-never-recovers.md) | `TestSlowScansDoNotOverlapAndAreComplete`, and `TestBurstOfDistinctFiltersIsBounded`, which now allows one read per shard |
| [Unbounded reads](bug-unbounded-reads.md) | Its tests, `TestBurstOfLongListsIsBounded` and `TestUnreadListsAreBounded` |
