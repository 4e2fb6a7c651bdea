# Few active shards, and a choice among them

The code of the deferred third copy, idle shards and the wait of small batches, which some of these runs had, is only in `57ca07e`: [the merge omitted it](merge-of-the-features.md#omitted).

## Problem

[Ids by pool](pool-affinity.md) made `onsale-200` on setup B slower than at `8ae7aad` in three pairs of runs. Each of 40 shards also took so few requests that
almost none shared a batch.

## Method

The same run varies by a third within minutes on these machines. So a throwaway client changed its routing every 2 s within a run, on pools too large to
run low. Each figure is the median p99 of six seconds, in ms, at the rates of `onsale-200` with its surge. The floor was 11 to 17 on the hot site's load machines.

| An id goes to | Run 1 | Run 2, unpaced | Run 3 | Run 4, unpaced | Host CPU in the hot site; elsewhere, % |
| --- | --- | --- | --- | --- | --- |
| Its pool's broker, or the pool's width | 15.7 | 16.8 | 17.7 | 21.6 | 49; 30 |
| The same, each client keeping its position in the width | 15.6 | 15.3 | 18.0 | 21.4 | 49; 29 |
| The fastest of 4 among 40, as at `8ae7aad` | 14.7 | 12.2 | 15.7 | 18.8 | 49; 29 |
| The fastest of 2 among 40 | 15.8 | 16.4 | 19.0 | 22.7 | 50; 30 |
| One of 40, unless it is twice as slow | 15.7 | 15.3 | 18.7 | 20.5 | 47; 29 |
| **The fastest of 4 among the first 10** | **13.2** | **11.4** | **14.5** | **16.7** | 41; 27 |
| The fastest of 2 among 10 | 15.5 | 13.9 | 15.7 | 22.0 | 41; 27 |
| One of 10, unless it is twice as slow | 16.0 | 14.6 | 16.7 | 21.4 | 40; 26 |
| The same, with at most one write per 3 ms on a stream | 17.8 | 15.9 | 18.1 | 21.1 | 36; 25 |
| The fastest of the same 4 for all clients | 13.7 | 13.2 | 16.6 | 17.2 | 32; 23 |

**The choice among four shards gains 6 to 27% of the p99, and concentration another 7 to 11%.** The regression was the lost choice.
We had expected the most from keeping a client on one stream, where TCP acknowledgements ride on data. It gained nothing.

## Choice

A pool's width is replaced by two independent hints in each result.

- **`spread`** says that the pool's ids may go to any of the first shards. A broker sets it for a pool that is large enough to have been spread, while it has units.
  A member sets it while it has 8 units. Both also set it for a pool that is too busy for one shard. A client starts each pool at its broker, so 12,000 small pools
  cause no fetch, and it keeps the spread ones in a 64 KiB cache.
- **`load`** says that the shard takes over 2,000 attempts a second. Each client then widens its own range of shards, from the first five, and narrows it slowly.

A site-wide width that the shards estimate was designed first. A shard far along the order cannot know that width, so clients that use only such shards would
never have had it renewed. With `load`, no shard needs to know it, and clients need not agree.

In the simulator, `onsale-200` went from 1.98 fsyncs and 3.4 replication packets per response to 1.15 and 2.4. `tiers-200` went from 2.27 and 4.2 to 2.15 and 3.9, and
pays 0.11 more packets for transfers inside a site, because its 14 s are too short for 40 clients to learn 1,200 pools. `sold-out-200` kept its waits.

## With the other changes of the commit path

One pair of runs then had a p99 of 15.4, against 13.8 at `8ae7aad`. We suspected the [deferred third copy](third-copy.md) and the [wait for the commit in
flight](flush-pacing.md), and switched those every 2 s as well, on two sites. Cells are the p99 in ms, then the hosts' CPU in percent. The floors at the hot site's rate were
10.5 on B and 30 on A.

| Followers at once | A small batch waits | B with the surge | B without | A with the surge | A without |
| --- | --- | --- | --- | --- | --- |
| **One** | **Yes** | 13.8; 41 | 15.3; 16 | **30.7**; 47 | **25.3**; 19 |
| Both | Yes | 13.4; 47 | 16.0; 20 | 40.8; 53 | 31.9; 22 |
| One | No | 13.4; 48 | 15.9; 19 | 43.5; 52 | 34.6; 22 |
| Both | No | 12.8; 57 | 13.3; 23 | 51.6; 55 | 45.1; 23 |
| The first row, from 10 shards instead of 5 | | 13.3; 41 | 14.9; 18 | 32.1; 46 | 23.0; 20 |
| The first row, with every third shard | | 13.2; 42 | 16.7; 17 | 28.2; 48 | 27.2; 20 |

The suspicion was mostly wrong. On four cores the two cost 0.6 ms at the median, and the p99 is within the noise of the twelve variants (12.8 to 14.1, and 12.9 to 16.7).
On one core they gain 40%. Neighbouring shards share replicas, but using every third one made no clear difference.

## Keeping the other shards idle

Counts per node showed two leaks. Each of 40 clients sent its first id for each pool to the broker: a seventh of a cold site's requests, and 28% of its
fsyncs. And 14 shards were busy at 8,700 attempts a second, because the fastest one often passes the threshold while the mean is a third of it.

Half of setup B, and 20 one-core nodes at half of the hot site's rate. The second runs on four cores were on noisier machines.

| Unknown pools | `load` from, per second | Four cores: CPU per response, µs | p99, ms | One core: CPU | p99 |
| --- | --- | --- | --- | --- | --- |
| At their broker | 2,000 | 564, 549 | 13.0, 16.8 | | |
| Spread, while nearly all new pools were | 2,000 | 492, 518 | 12.1, 18.3 | **409, 417** | **27, 26** |
| | 3,000 | | | 319 | 33 |
| | 4,000 | **439, 453** | **12.2, 21.9** | 305, 295 | 39, 37 |
| | 8,000 | 386 | 12.0 | | |

So the threshold is 2,000 on one core, and otherwise 4,000. At 8,000 a node with one thread would have little to spare.

On 1,000 nodes at a million attempts a second, the width ran to over 100 shards on ten hosts. The load that widens therefore also rises with the width,
by one step for each ten shards, up to five.

## Other layouts and workloads

A model-labelled review found two layouts that the benchmarks lack.

- With five or more nodes per host, listed host by host, the first five shards were all on one host. The width now counts shards from each host in turn.
- Behind a load balancer without WebSocket, results had no hints, so no pool was ever spread. Streamed batches now carry them too.
  The client also took the node of its first response for the end of a link, so its subset was that node's one shard.

It also replayed five sites of 20 shards in the simulator, for 8 s at 6,500 to 9,000 attempts a second, once each. Cells are the ordinary pools' p99 in ms,
then the rebalancing messages per response.

| Workload | Ids that follow the hints | Hashed ids |
| --- | --- | --- |
| 100 pools of 60,000, one of them hot | 5; 0.03 | 4; 0.07 |
| One client per site | 5; 0.03 | |
| 1,000 pools of 500 join after 2 s (their p99) | 6; 0.05 | 8; 1.09 |
| The hot pool sells out early (late refusals) | 6; 0.03 | 5; 0.15 |
| A disk latency of 20 ms | 102; 0.04 | 119; 0.06 |
| Pools created with 100 units, and raised to 60,000 | 6; 0.20 | 6; 0.46 |

A raised pool costs more messages. Outside the origin's site, a broker spreads only its first credit, so each member has to fetch its part of a raise.
Deriving the policy's thresholds from the current limit instead of the created one gained nothing (0.22).

## One-core machines do not concentrate

**Wrong conclusion:** the runs above compared 5 shards with 10, and never with 40. On all of setup A, commit `d24a1ff` had a p99 of 21.0, 20.1 and 19.7 ms at 555 µs per
response, against 12.5 and 13.0 ms at 950 µs for `8ae7aad`. Switching every 2 s once more, with the surge, gave these p99s:

| Followers at once; a small batch waits | A, 5 shards | 16 | 40 | B, 5 shards | 16 | 40 |
| --- | --- | --- | --- | --- | --- | --- |
| **One; yes** | 25.7 | 24.3 | **20.7** | **13.3** | 14.1 | 13.8 |
| Both; yes | 26.9 | 25.8 | 20.3 | 14.5 | 13.1 | 12.4 |
| One; no | 29.4 | 25.0 | 21.8 | 12.9 | 12.3 | 12.0 |
| Both; no | 39.7 | 34.7 | 25.4 | 12.2 | 12.4 | 11.8 |

B's figures are medians over the load machines' progress logs. That run was not checked, because a cut that was planned for another run ended it.

The p99 matters more than the CPU, so a one-core machine now always reports a load that makes clients use about 40 shards. Three runs gave 13.2, 18.6 and 20.9 ms at
824 to 861 µs. In the last two, the generator's own lag had risen from 1.7 to 3.5 and 4.0 ms. Commit `d24a1ff` has the design that saves a third of that CPU.
On four cores, concentration costs nothing, and the two savings in the commit path cost about a tenth of the p99.
