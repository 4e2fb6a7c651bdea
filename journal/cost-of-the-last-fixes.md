# What the last release's fixes cost

Commit `a412ebd` against `35de010`, three alternating runs on an otherwise idle 32-core machine.

- **CPU per response rose by 15% on `onsale-15`, and by 19% on `resale-churn`.** The ranges do not overlap. WAL writes off the event loop are the likely
  cause: by themselves they cost 27% at 2,000 grants/s. The other fixes were not measured one by one.
- **The p99 did not change measurably.** The machine drifted by more than the builds differed: the released build's ordinary p99 went from 7.2 to 4.1 ms.
- **The longest wait of the on-sale rose.** In two of three runs, one or a few grants took 217 and 283 ms, and a release into a sold-out pool 249 and 315 ms.
  The released build never exceeded 21 and 54 ms. The cause was not traced.
- The cost in availability is the [stalls](../docs/guarantees.md#when-a-shard-waits) that replace oversells. Each `bug-*.md` entry has its own.

## Again at `f802607`

By the same method, CPU per response is 26% above `35de010` on `onsale-15`, and 21% on `resale-churn`.
The median p99s are within 6%. One on-sale had a slow second, with a hot p99 of 44 ms, whose cause was not traced. Its longest grants were 22 to 94 ms, against 22 to 71 ms.

## Again at `241e602`

The source of [the manual's table](#the-release-against-35de010), after each flush got [a second synced write](bug-damaged-wal-tails.md).
The on-sale's ordinary p50 rose from 2.5 to 4.1 ms, and its p99 from 7.1 to 9.2 ms. Both rose in each of the three pairs.
CPU per response is 27% above `35de010` on `onsale-15`, and 12% on `resale-churn`. Fsyncs per response did not double: 1.69 against 1.44, and 1.45 against 1.58.
Peer messages fell by 14 to 20%, which suggests larger batches. The machine was slower than before for both builds, and its CPUs were contended during the first pair.

## The release against `35de010`

Three alternating runs of `escrowd bench workloads/NAME.json --summary`, locally, over plain HTTP with hashed ids. Every run passed its checks.

| Workload | Measure | `35de010` | `ac715e8` |
| --- | --- | --- | --- |
| `onsale-15` | Ordinary p50 | 2.5 (2.5–3.6) | 4.1 (4.0–6.3) |
| | Ordinary p99 | 7.1 (5.9–11) | 9.2 (8.5–15) |
| | Hot show p99 | 9.2 (7.7–12) | 9.0 (8.3–16) |
| | Longest grant | 22 (19–283) | 33 (29–180) |
| | CPU per response, µs | 703 (670–726) | 896 (783–914) |
| `resale-churn` | Grant p99 | 97 (93–109) | 102 (101–126) |
| | Releases into sold-out pools, p99 | 268 (262–283) | 276 (276–295) |
| | CPU per response, µs | 947 (848–954) | 1,059 (917–1,086) |
