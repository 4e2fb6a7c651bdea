# Earlier measurements

The performance page had grown into a diary of 11 commits and five setups, in which a reader could not tell which figure
still held. [docs/performance.md](../docs/performance.md) now has one table per question. This page keeps the runs that it
dropped, with the targets of their time. The first sections reach up to `8ae7aad`, and their "previous release" is commit `0bc6e99`. [The last](#figures-of-57ca07e) was dropped later.

## The on-sale

```sh
escrowd bench workloads/onsale-15.json --plot onsale.svg
```

Fifteen nodes in five sites, 30 to 150 ms apart, take 10,000 plain HTTP attempts a second, with three copies
and fsync on. An unannounced show draws 40% of them from one site. The nodes and the generator share an
otherwise idle 32-core AMD EPYC virtual machine and its one disk, on which an fsync takes 0.3 ms and an HTTP
round trip 0.2 ms. Load is open loop, and [a wait](../docs/benchmarking.md#method) runs from the scheduled arrival.
Figures are the median (minimum–maximum) of three alternating runs, each of which passed the history checker.

| p99 wait, ms | Target | Commit `e619a7e` | Commit `0bc6e99` |
| --- | --- | --- | --- |
| Ordinary shows, while they have seats | 5 | **3.65** (3.60–3.76) | 3.29 (3.15–3.34) |
| The hot show, while it has seats | 200 | **4.77** (4.51–4.89) | 4.01 (3.60–4.16) |
| Refusals from 1 s after the sell-out | 5 | 4.00 (3.79–4.25) | 3.79 (3.58–3.87) |
| *CPU per answer over all nodes, µs* | | 651 (637–658) | 595 (584–609) |

The ordinary p99 is 11% higher than the previous release's, and the CPU time 9%;
[journal/cpu-per-response.md](cpu-per-response.md) has the breakdown. At this rate little is batched, so thread
wake-ups are most of the CPU time.

In five runs of commit `597b76f`, the p99 was 3.5 ms for releases into open pools (target 5), 28 ms for releases into the
sold-out show (350), and 154 ms for bare ids (160). The hot show ended with 59,990 to 60,000 seats sold, and never with one
that a refused buyer could have had. While the host withheld much CPU time, the ordinary p99 was 3.5 to 266 ms.

## Other traffic, and faults

Each row is one run of `escrowd bench workloads/NAME.json` on that machine, unless it gives a range, and
passed the checker. Figures are p99 waits in ms, measured for the previous release.

| Workload | Ordinary | Hot | Late refusals | Releases, sold out | Notes |
| --- | --- | --- | --- | --- | --- |
| `remote-releases`, four runs | | 2.9–3.3 | 2.8–3.7 | 204–205 | Releases in one site, demand in another |
| `moving-hot-spot` | 3.6 | 5.3 | 4.0 | 582–1,012 | Releases miss the target of 350: they search where the demand was |
| `small-pools` | 98 | 157 | 158 | 160 | 30,000 pools. The last units of a small pool are often in another site |
| `endgame-200`, three runs | | 98–125 | 201–315 | 3.8–4.7 | All 600 seats sold from 200 nodes, at 17 to 20 rebalancing messages per seat. Refusals wait while the last seats move between sites |
| `isolated-sites` | 2.9 | | | | All five sites cut from each other for 10 s |
| `kill-in-hot-site` | 3.5 | 13 | 4.6 | 30 | |
| `pause-and-kill` | 5.5 | 274 | 4.6 | 24 | No attempt in these columns waits over 549 ms. The client leaves a paused node after 250 ms |
| `onsale-15-faults`, three runs | 4.9–7.4 | 261–276 | 4.6–5.5 | 26–29 | Bare ids homed in the cut-off site wait for the heal |

## Throughput and failover

The comparison with peers is from commit `70f6a0e`. In the same series, commit `0bc6e99` reached 80.8, 594, 486 and 295 thousand
decisions a second in escrowd's four rows, against 91.1, 579, 422 and 337, so batches to any node became 13% slower. The figures for
one pool, one copy, regions, stored outcomes, idle cost and background work predate `23525b9`.

The failovers with large state are from commit `bea8d7d`. Commit `0bc6e99` had waits of 3.4 to 7.6 s with 100,000 pools and 2.2 s with
1 million holds, and repeated elections kept it from reaching larger sizes.

Two of five runs of `benchmarks/background` are not in its table. The host withheld 371 and 831 s of CPU time, and their p99s were 9.4 ms
against a control of 82 ms, and 1,688 against 32 ms. An idle node used 1.2% of a core during such a period.

## Separate machines

Every run below passed the checker. **Several p99 targets are missed.** On these machines one round trip inside a
site has a p99 of 6 to 16 ms, and a grant takes two and an fsync, or three over plain HTTP.

There are five sites with 30 to 150 ms between them, TLS on every connection, and replicas on distinct
machines. All are AMD EPYC virtual machines whose packets pass through a user-space tunnel on their own cores.
The median fsync takes 0.9 to 1.9 ms, and its p99 up to 6.3 ms. Load comes from 10 to 36 eight-core machines.

### The on-sale on 200 nodes

`onsale-200` sends 33,333 attempts/s for 20 s. Each figure is one run, in ms. The *path floor* is the p99 of
`benchmarks/pathfloor`, a bare 2-of-3 durable write on the same machines. The three series ran in the order shown, while the
machines' noise fell, so compare figures at the same position.

| 200 one-core machines, commit `70f6a0e` | Ordinary p99 | Notes |
| --- | --- | --- |
| *Path floor* | 35, 30.7, 19.5 | |
| Go client | **39.4, 29.1, 21.4** | p50 5.4–6.6; hot show 80, 73, 50; worst second 53, 42, 35; 827–865 µs of CPU per answer |
| The same on commit `0bc6e99` | 59.9 | One run, before the first series; hot show 126 |
| HTTP through `escrowd proxy` | 40.4, 30.2, 32.1 | The proxies add 600–622 µs of CPU per answer |
| Plain HTTP | 132, 141, 118 | **Misses the target of 70**; hot show 367–502 |
| Plain HTTP at twice the rate | 1,409 | **The hot site is overloaded** |
| Go client at ten times the rate | 87.0, 78.8, 66.0 | **Misses the target**. The floor is 47–50. The p50 is 20–22, against the floor's 10.5 |
| One node in ten stops for 200, 20 or 450 ms after every 100 ms | 32.4, 25.9, 21.5 | One run each; 33.5 with hashed ids and 200 ms |
| One node of the hot site is paused | 27.8 | Worst second 38; longest wait 231, and 713 on the hot show |
| One node of the hot site is killed | 17.5 | Worst second 34; longest wait 160, and 561 on the hot show |

On 50 four-core machines with four nodes each, commit `135f760` had an ordinary p99 of 17.4, 16.0 and 17.5 through the Go client,
and 27 on the hot show. Commit `0bc6e99` had 20.1, 20.1 and 21.9, and the path floor 13.2, 12.6 and 14.3.

On one core, the cost of packets is the bottleneck: see [journal/roofline.md](roofline.md). Runs without
a fault still have 4 to 52 elections. Three further runs had no valid audit and are omitted.

### Other setups

The next two sections were measured before streams, adaptive routing and the current flush pacing, and have not been repeated.

| Setup | Servers | Commit |
| --- | --- | --- |
| **One-core** | 200 one-core machines. The tunnel takes as much CPU as the node, and 50 ms more every 2 s for its keep-alives. | `e626221`; the pause and the power losses `ae84a89`; one cut `80d81f7` |
| **Pinned** | 200 machines of four cores, or six in the hot site, with one node each, pinned to one core | `23525b9`; rows marked † `59c54eb`, on five cores |
| **Shared** | The same machines with five nodes each, and `GOMAXPROCS=1` | `23525b9` |

### Waits

Times are in milliseconds, for ordinary shows, and give the range of the runs. The floor is one round trip to a node of
the same site. Runs last 20 s, or 30 s on 1,000 nodes.

| Nodes | Attempts/s | Driver | Runs | Target p99 | p50 | p99 | Floor, p50; p99 | Generator lag, p99 | CPU per answer, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 200, one-core | 33,333 | HTTP | 3 | 10 | 8.8–9.8 | **147–173** | 2.4; 11–13 | 3–4 | 925–950 |
| 200, pinned | 33,333 | HTTP | 2 | 10 | 7.8–7.9 | **31–39** | 2.4–3.4; 6–7 | 2 | 1,069–1,077 |
| 200, one-core | 333,333 | Go client | 3 | 25 | 9.9–10.6 | **74–85** | 2.0; 6–7 | 2–3 | 155–157 |
| 200, pinned | 333,333 | Go client | 3 | 25 | 8.0–8.1 | **45–61** | 2.5; 7–11 | 5 | 186–191 |
| 200, pinned † | 1,000,000 | Go client | 1 | | 11.3 | 56 | 2.9; 9 | 5 | 71 |
| 200, pinned † | 2,000,000 | Go client | 1 | | 13.2 | 101 | 2.9; 10 | 6 | 41 |
| 1,000, shared | 1,000,000 | Go client | 2 | 25 | 12.5–13.3 | **98–100** | 2.4; 16 | 9–12 | 197–204 |

The bottleneck is the slowest machine. The median one loses 0 to 4% of its CPU time to its host, and the worst
over 50%. Each node decides 2.5% of its site's ids, so one such machine sets its site's p99: at 333,333
attempts/s, the pinned sites range from 22 to 90 ms. The median node is not saturated even at 2,000,000
attempts/s, the highest rate tried, where those of the hot site take 26,000 each with half a core. The exception
is plain HTTP on one-core machines, where packets keep the hot site at its limit.

| The hot show | Target | One-core, HTTP | Pinned, HTTP | 1,000 nodes |
| --- | --- | --- | --- | --- |
| Grants, p50 | 10 | **40–74** | 8.8–9.4 | 11 |
| Grants, p99 | 300 | **352–676** | 33–43 | 253–844 |
| Refusals from 1 s after the sell-out, p99 | 10 | **173–207** | **33–35** | 391–770 |
| Seats unsold at the end, in all sold-out shows | 0 | **15–34** of 120,000 | **11–15** of 120,000 | 0.01–0.02% |
| Of those, seats that a refused buyer could have had | | 0 | 0 | 0 |

The targets are for 200 nodes. Releases continue to the end of a run, so some seats come back after the last buyer.
On 1,000 nodes the sell-out itself stalls the hot show's buyers for up to 2 s.

| 1,000 nodes against 200 pinned at 333,333/s | Target | 200 | 1,000 | Ratio |
| --- | --- | --- | --- | --- |
| Answers per CPU second of the nodes | ≥ 0.8 | 5,320 | 4,980 | 0.94 |
| Peer messages per answer | ≤ 1.5 | 0.93 | 0.92 | 0.99 |
| Idle CPU per node, % of a core | ≤ 1.5 | 1.9 | 1.6 | 0.83 |

Most of that cost is per batch, so it falls as the rate per node rises. For the same 1,000,000 attempts/s,
200 nodes need a third of the CPU that 1,000 do. Nine in ten attempts of the 1,000-node run are grants.

### Faults

These runs send 33,333 attempts/s through the Go client to the one-core machines. Nothing acknowledged was lost.

| Fault | Target | Runs | Result |
| --- | --- | --- | --- |
| The hot show's broker is paused for 60 s, and another machine loses power | No attempt waits over 1 s | 3 | Longest waits 0.83, **1.2** and **3.1 s**. The last was on a starved machine in another site |
| One link is cut for 10 s | No `rights_unreachable` after 2 s | 3 | None at all |
| The hot site is cut off for 60 s | It grants 99% of its attempts on ordinary shows | 3 | None got a `503` |
| That cut heals | Exact answers within 2 s | 3 | The last call to get a `503` was sent 0.5, 0.7 and 1.8 s later |
| All 40 machines of a site lose power, and restart 7 s later | Nothing acknowledged is lost | 1 | Met. Its buyers waited up to 11 s |

A heal is timed from the end of a command that takes 1.4 to 1.8 s to reach every machine. The last `503` arrived at most
2.1 s after that. For about 3 s around the heal, the hot site is saturated, and ordinary grants wait for up to 3.7 s.
The generator limits its retries after `rights_unreachable` to twice the rate of attempts, and these figures assume such
a limit. While a site is cut off or down, no show can be proven sold out, so those attempts get `rights_unreachable`.

## Figures of `57ca07e`

These tables left the manual because no later build was measured in the same way, or because it now has newer figures. Those of resales, failover, background work, TLS and stored outcomes, and
the rows marked †, are older still. `57ca07e` made one synced write per flush instead of two, and had three [optimizations that were not merged](merge-of-the-features.md#omitted).
Waits are in ms, and "3.6 (3.5–3.8)" is the median and the range of three runs.

| Setup | Servers | Nodes |
| --- | --- | --- |
| **Local** | One 32-core AMD EPYC virtual machine with one disk, which also runs the load. An fsync takes 0.3 ms, and an HTTP round trip 0.2 ms | 3 to 15 |
| **A** | 200 virtual machines of one core | 200 |
| **B** | 50 virtual machines of four cores, with `GOMAXPROCS=1` | 200 |
| **C** | The machines of B | 1,000 |

A, B and C have five sites 30 to 150 ms apart, TLS, and replicas on distinct machines. Their load comes from six eight-core machines
in the hot site and two in each other, with 40 clients per site. Packets pass through a user-space tunnel on the machines' own cores,
and the machines are noisy: the same run can differ by half within an hour, so compare only runs that alternate.
[`benchmarks/series.sh`](../docs/benchmarking.md#scripted-trials) repeats these runs.

### The on-sale at `57ca07e`

How long does a buyer wait? An unannounced show draws 40% of the attempts from one site and sells out.

```sh
escrowd bench workloads/onsale-15.json --plot onsale.svg
```

| Setup, at `57ca07e` | Attempts/s | Path | Ordinary p99 | Hot show p99 | CPU per response, µs |
| --- | --- | --- | --- | --- | --- |
| A | 33,333 | Go client | 19 (13–21) | 25 (18–27) | 843 (824–861) |
| A | 33,333 | `escrowd proxy` * | 26 | 33 | 576, and 594 in the proxies |
| A | 33,333 | Plain HTTP, hashed ids | 90 | 287 | 1,089 |
| A | 66,667 | Plain HTTP, hashed ids | 696 | 1,876 | 723 |
| A | 333,333 | Go client * | 42 | 131 | 164 |
| A | 1,000,000 | Go client * | 109 | 135 | 73 |
| B | 33,333 | Go client | 16 | 17 | 561 |

Rows without a range are one run, of 12 s on A. Those marked * started from 5 shards per site instead of 40. At a million attempts a second, the
generator's own lag had a p99 of 50. A response writes 8 KB to disk on B, 17 KB on A, and 2 KB at a million a second.

The floor is `benchmarks/pathfloor`, a bare two-of-three durable write on the same machines. With its former goroutine per connection, its p99 is 11 on B. On A it is 15 to 19, 44
at ten times the rate, and 66 with the extra hop of a hashed id. On one core, [packets are the bottleneck](roofline.md).

### Many nodes and many pools

Does the on-sale stay fast as the cluster and the catalog grow? Each run lasts 20 s, goes through the Go client, and passed every check.
A *hot* pool is one that reaches 80% of its limit, and a *late* refusal comes 1 s or more after the sell-out. Rows with a range are medians
of three runs, with the longest attempt of all three. The others are one run.

| Setup and workload, at `57ca07e` | Pools | Ordinary p99 | Hot p99 | Late refusal p99 | Longest attempt | Releases into sold-out pools, p99 | Elections | CPU per response, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| B, `onsale-200`, one host in ten stopped for 200 of every 300 ms | 400 | 18 | 18 | 16 | 187 | 100 | 20 | 548 |
| C, `onsale-200` | 400 | 17 (16–18) | 21 (18–21) | 22 | 399 | 113 | 4 | 970 |
| B, `sold-out-200` | 400 | | 150 | 32 | 553 | 332 | 0 | 957 |
| B, `bulk-cancel-200` | 400 | 16 | 24 | 28 | 295 | 326 | 0 | 699 |
| The same with all cancels within 1 s | 400 | 18 | 23 | 22 | 309 | 442 | 0 | 692 |
| B, `tiers-200` | 13,200 | 23 | 160 | 168 | 457 | 330 | 0 | 946 |
| C, `tiers-1000` | 13,200 | 26 (25–26) | 162 (160–162) | 172 | 498 | 330 | 0 | 1,106 |
| The same with hashed ids | 13,200 | 508 (340–664) | 602 (504–922) | 778 | 8,651 | 1,012 | 52 | 2,168 |
| The same with `--brokers 12` † | 13,200 | 1,475 | 4,522 | 5,931 | 9,044 | 3,178 | 177 | 2,246 |

The last units of a small pool are often in another site, so the hot p99 with tiers is one inter-site round trip.

Those runs had 200 shards per site. A hashed id then usually reaches a shard without the pool's rights, and the transfers saturate the machines,
so a new site gets [at most 40 shards](own-ids.md) by default. C does not carry a million attempts a second: the ten hosts of its hot site fall behind.

### Resales

How long do buyers and releases wait in pools that stay sold out? Ten pools sell out on 20 local nodes, and 90% of their orders are released
and bought again.

```sh
escrowd bench workloads/resale-churn.json --driver client
```

| p99 of attempts while seats are left | Refusals | Releases |
| --- | --- | --- |
| 59 (57–60) | 43 (41–46) | 238 (232–239) |

### Carts

Does a [cart](../docs/checkout.md) wait longer than a hold on one pool? In `carts-15`, every attempt of the local on-sale is a hold on three pools
that is extended and confirmed. The other rows remove its `extra_items`. The runs with plain HTTP had a noisy host, so their waits show no difference.

```sh
escrowd bench workloads/carts-15.json --driver client
```

| Path, at `57ca07e` | Pools per hold | Grant p99 | CPU per response, µs |
| --- | --- | --- | --- |
| Go client | 1 | 5.41 (5.31–6.85) | 433 (430–440) |
| Go client | 3 | 7.04 (6.40–11.5) | 461 (456–461) |
| Plain HTTP | 1 | 13.6 (13.1–19.3) | 504 (489–511) |
| Plain HTTP | 3 | 10.6 (8.2–62.2) | 536 (536–542) |

Carts wait longer when several of their pools are scarce. These are [simulated](carts.md) waits of attempts that have seats:

| Pools | p99 with one pool | p99 with three |
| --- | --- | --- |
| 60,000 units each, on 15 or 200 nodes | 5 to 6 | 5 |
| 200 units each, and the busiest sell out | 67 | 123 |
| Six sold-out pools whose units keep returning (`cart-churn`) | 212 | 420 to 560 |

In the last row, the slowest cart waits 1.1 s. Releases have a p99 of 0.9 s, against 0.3 s with one pool.

When 4,000 carts of 16 sold-out pools with 255-byte names and ids expire together at one shard, the last is done after 1.73 s (1.70–1.75), locally with
two sites 80 ms apart. Meanwhile that shard's other grants wait up to 0.2 s, and about 5% get `503`. Much larger bursts exceed the 2 s limit.

### Opening a sale

In `escrowd bench workloads/opening-15.json --driver client`, a show takes 13,333 attempts/s from 1 s before its `opens_at`. On one 32-core
machine, four runs sold nothing early. The p99 of its first second was 4.7, 5.3, 5.9 and 18.0 ms, beside 3.7, 4.2, 4.4 and 11.9 ms for ordinary
shows over the same runs.

### Audits

How long does `escrowd pool audit-all` take? Each figure is for 13,200 pools. An audit [spreads its reads](audits.md) to disturb sales less.

| Setup, at `57ca07e` | Idle, s | During sales |
| --- | --- | --- |
| B | 5.9 | |
| C | 9.6 (9.5–9.8) | 10 to 12.5 s. Nonstop audits raised the ordinary p99 from 26 to 30 (28–30), with 271 to 384 elections |

### Faults at `57ca07e`

What does a failure cost? These runs send 33,333 attempts/s through the Go client. Nothing acknowledged was lost.

| Setup and fault, at `57ca07e` | Runs | Result |
| --- | --- | --- |
| A, a machine of the hot site is killed | 1 | Ordinary p99 20, and 24 in the worst second; longest wait 200 |
| B, a machine of the hot site is paused | 1 | Ordinary p99 20, and 25 in the worst second; longest wait 295 |
| B, a machine is killed during `sold-out-200` | 1 | Longest grant 477; longest release 502 |
| B, the hot site is cut off for 35 s | 1 | Ordinary p99 23, and 67 in the second of the heal. The last `503` came within 1 s of it. The backlog took 14 s to drain |
| A, the hot show's broker is paused for 60 s, and another machine loses power † | 3 | Longest waits 0.83, 1.2 and 3.1 s. The last was on a starved machine in another site |
| A, one link is cut for 10 s † | 3 | No `rights_unreachable` |
| A, all 40 machines of a site lose power, and restart 7 s later † | 1 | Its buyers waited up to 11 s |

These figures assume that clients limit their retries after `rights_unreachable`, as the generator does, to twice the rate of attempts.

### Overload

What happens beyond capacity? `overload-tiers` with hashed ids offers C 200,000 attempts a second for 10 s, and its callers never give up. In three runs, C decided
127,000 to 171,000 a second from the third second on. The backlog, which ends with the busiest brokers' pools, took another 8 to 16 s.

`go run ./benchmarks/overload` offers three times the measured capacity, through a stream, to three local nodes on one core.

| Measure, over three runs of 6 s | Result |
| --- | --- |
| Goodput of a second, as a share of the capacity | 88 to 121%; at least 90% in 17 of 18 seconds |
| p99 wait for a `503` | 41 to 115; at most 100 in 17 of 18 seconds |

### A backlog in one Go client

What happens when calls pile up in one process? [`benchmarks/backlog`](../benchmarks/backlog/main.go) runs against six local nodes.
`overload` offers twice the capacity for 12 s, with deadlines of 2 s, from eight cores to nodes on one. `cut` leaves 400,000 calls
waiting across a cut, in a client with four cores.

| Measure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Overload: arrivals, thousands/s | 358 | 294 | 339 |
| Goodput of the lowest second, and the mean, as a share of the capacity | 59%, 84% | 76%, 99% | 88%, 112% |
| Cut: local p99 before it | 3.3 | 3.7 | 2.8 |
| In the second after the last arrival | 275 | 2.4 | 2.8 |
| In the next 5 s | 3.8 | 2.5 | 2.8 |
| During a forced garbage collection; the same with 400,000 goroutines that only sleep | 18; 17 | 19; 16 | 19; 17 |
| In the first second after the heal | 11 | 13 | 12 |
| Results in that second | 7,783 | 7,146 | 7,478 |

The limit is Go's garbage collector, which [scans each waiting caller's stack](client-backlog.md#sustained-overload).
A process that lacks the CPU to start its calls on time completes almost none.

### Throughput against peers

How many decisions a second does one machine make? The local machine runs all three copies of escrowd, PostgreSQL 18.6 or Valkey 9.1.0.
**TigerBeetle was not run**, because no binary was available. [benchmarks/peers](../benchmarks/peers/README.md) describes each
system's configuration and the checks. Loops are closed, and CPU is per decision, over all replicas.

```sh
benchmarks/peers/run.sh -i single batched -- -duration 3s
```

| Load, at `57ca07e` | System | Thousands/s | p50, ms | p99, ms | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 256 callers, one request each | **escrowd**, Go client | 93.3 (84.6–94.3) | 2.6 | 5.5 | 28 |
| | PostgreSQL | 38.6 (19.5–39.2) | 5.5 | 16.2 | 274 |
| | Valkey | 30.3 (23.4–32.5) | 7.8 | 17.0 | 141 |
| 16 callers, batches of 768 | **escrowd**, ids of the node's shard | 619 (474–667) | 19.3 | 35.8 | 7.2 |
| 256 callers, batches of 16 | PostgreSQL | 61.6 (48.8–76.3) | 62.9 | 143 | 153 |
| | Valkey | 69.1 (60.8–83.9) | 54.6 | 99.8 | 22 |

That is 2.4 times the best peer for single requests, and 9.0 times for batches. The latency of a commit limits the first, and each node's event loop the second.

What do a hot pool and replication cost? Run `benchmarks/peers/run.sh hot copies -- -duration 2s`.

| escrowd, thousands/s | 256 callers | Batches |
| --- | --- | --- |
| 400 equally busy pools | 86.8 (83.9–90.6) | 584 (579–601) |
| One pool | 94.7 (94.7–94.8) | 707 (695–729) |
| `replicas = 3` | 93.0 (91.8–93.8) | 619 (617–646) |
| `replicas = 1` | 144 (134–144) | 977 (962–1,036) |

What does a database in one region cost the others? `benchmarks/peers/run.sh -r 1 regions` is one open-loop run of the purchases
of `onsale-15`, with the peer in site 0, which is cut off for 5 s.

| System | p50 at sites 0 to 4, ms | p99 at sites 1 to 4, ms | Their demand sold during the cut |
| --- | --- | --- | --- |
| escrowd | 2.0, 1.7, 1.7, 1.7, 1.7 | 4.1 | 98.4% |
| PostgreSQL | 2.6, 32, 82, 112, 152 | 154 | 0% |
| Valkey | 3.5, 34, 84, 114, 154 | 155 | 0% |

### Size and idle cost

What do stored outcomes cost? Three local nodes run `benchmarks/peers/run.sh -s escrowd stored -- -duration 3s`.

| Measure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Batches on an empty store, thousands/s | 574 | 628 | 644 |
| With 50 million outcomes | 560 (98%) | 490 (78%) | 536 (83%) |
| Whole resident set per outcome and replica, bytes | 15.7 | 15.7 | 15.7 |
| From starting all nodes after SIGKILL to replayed answers, s | 4.3 | 4.2 | 4.3 |

The restart reads the outcomes from the page cache. After a reboot it is limited by the disk: each node
reads about 100 bytes per outcome, and three nodes on one disk took 12 s that way.

### Failover with large state

Does a failover slow down as the state grows? Three local nodes take 2,000 grants a second through the Go client. One is killed and restarted
8 s later, first with its disk and then with an empty one. Each has `GOMAXPROCS=2`, under heavy other load. No call failed.

```sh
go build -o build/escrowd ./cmd/escrowd
GOMAXPROCS=2 go run ./benchmarks/state -pools 500000 failover
GOMAXPROCS=2 go run ./benchmarks/state -holds 5000000 failover
```

| Three runs | 500,000 pools | 5 million holds | Elections |
| --- | --- | --- | --- |
| Longest wait after a kill, ms | 345–446 | 362–420 | One |
| During the restart, the catch-up and the return of leadership, ms | 97–120 | 179–227 | One, for the return |
| The same with an empty disk, ms | 106–155 | 135–156 | One per shard |
| From the restart until the node leads again, s | 12–13 | 24–33 | |

With 100 pools the longest wait after a kill is about 130 ms. A large process takes longer to close its connections, so its
followers wait for their election timeout.
A node needs about 170 bytes of live heap for each hold of the shards that it replicates.

### Background work

Do exports, lists and expiries delay buyers? Each task runs during the local on-sale. The control is the same on-sale just before,
without the tasks. Waits are those of ordinary shows, in the three of five runs during which the host withheld little CPU time.

```sh
go build -o build/escrowd ./cmd/escrowd && go run ./benchmarks/background
```

| Task | Duration, s | Worst p99 of one second, ms | Control, ms |
| --- | --- | --- | --- |
| Export 60,000 seats | 2.7 | 4.5, 4.0, 4.3 | 5.0, 4.5, 3.3 |
| List 20,000 pools | 1.1 | 6.2, 11.5, 7.0 | 3.2, 5.0, 3.1 |
| Expire 100,000 holds at once | 0.8 | 12.0, 13.2, 6.8 | 3.8, 3.8, 3.1 |
| p99 of the whole 20 s, with all three tasks | | 4.4, 4.7, 4.0 | 3.6, 3.7, 3.3 |

### Event feed and compaction

```sh
go build -o build/escrowd ./cmd/escrowd
go run ./benchmarks/retention -attempts 4000000 lag
go run ./benchmarks/retention -attempts 2500000 onsale
go run ./benchmarks/retention -attempts 1000000 -rounds 20 rounds
```

On Local, with 15 nodes on its one disk, in three runs each:

| | Runs | Control |
| --- | --- | --- |
| Grants per second, with one [consumer](../docs/events.md) per site, thousands | 295, 333, 333 | |
| Longest delay of an event in the site with 40% of them, s | 1.13, 0.26, 0.36 | |
| The on-sale's ordinary p99 beside consumers, ms | 4.2, 4.1, 3.8 | 4.6, 4.2, 3.7 |
| The same while every node [compacts](../docs/storage.md), ms | 7.8, 5.4, 5.9 | 5.0, 8.8, 5.8 |

The host withheld much CPU time in the first run of the first two rows, and in the last row.

`rounds` creates, sells out and deletes a pool on three nodes, under heavy other load. Each round also leaves 1,000 grants in a pool that stays.
The figures are per node, and predate the [digests](../docs/storage.md#what-deletion-frees) that a deletion now leaves:

| | Round 1, sold out | Deleted | Round 20, sold out | Deleted |
| --- | --- | --- | --- | --- |
| Time since the `DELETE`, s | | 1.1 | | 3.0 |
| Record logs, MB | 80.1 | 0.1 | 83.4 | 2.4 |
| Whole data directory, MB | 131 | 51 | 136 | 55 |
| Index, MB | 13.3 | 0.1 | 13.6 | 0.4 |
| Resident memory, before the heap is returned up to 20 s later, MB | 87 | 82 | 100 | 85 |
| Restart, s | | 0.3 | | 0.2 |

With `-attempts 20000000 -idle 59s`, three rounds each freed over 96% of a 1.6 GB data directory within a minute. Resident memory fell from 380–389 to 51–55 MB,
which is 91% of its excess over a new node's 20 MB. About 30 MB of buffers and runtime state stay whatever the pool's size, so a smaller pool frees a smaller share.

### Growth

A site of three one-CPU nodes was [doubled](../docs/deployment.md#add-shards) under a saturating load from four running Go clients. No grant failed.
All processes shared one AMD EPYC virtual machine with 32 CPUs, and its storage.

| Thousands of grants/s, on tmpfs | Three runs | Ratio |
| --- | --- | --- |
| 3 shards | 554, 550, 557 | |
| Doubled to 6 | 774, 804, 955 | 1.40, 1.46, 1.71 |
| Control: two independent sites of 3 shards at once | 538, 1,003, 983 | 0.97, 1.82, 1.76 |

The control is this machine's limit. The host withheld half the CPU time in its first run. Growth has not been measured on separate machines.

```sh
go build -o bin/ ./cmd/escrowd ./benchmarks/growth
run_growth() { TMPDIR=/dev/shm GOGC=400 taskset -c 12-31 bin/growth -duration 8s -workers 16384 "$@"; }
run_growth
run_growth -control & run_growth -control -base-port 7600 -first-cpu 6; wait
```

On loopback, an [added site](../docs/deployment.md#add-a-site) makes its first sale 3.5 s after `site add`, of which 2 s is the procedure's wait for reloads.

### TLS

What do TLS and tokens cost? `benchmarks/tls.sh build/escrowd` sends 10,000 plain HTTP grants a second to three local nodes.
The host withheld CPU time during parts of runs 1 and 2.

| Run | Plaintext p50, p99, ms | TLS p50, p99, ms | Plaintext CPU per answer, µs | TLS |
| --- | --- | --- | --- | --- |
| 1 | 2.5, 6.8 | 10.9, 573 | 387 | 397 |
| 2 | 2.2, 4.7 | 2.5, 5.4 | 397 | 419 |
| 3 | 2.0, 3.9 | 2.1, 4.4 | 387 | 402 |
