# Measurements by commit, up to `8ae7aad`

The performance page had grown into a diary of 11 commits and five setups, in which a reader could not tell which figure
still held. [docs/performance.md](../docs/performance.md) now has one table per question. This page keeps the runs that it
dropped, with the targets of their time. "The previous release" is commit `0bc6e99`.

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
