# The outcome index's load, and the size of record writes

## Problem

In batches, the index took 2.2 of 9 µs per decision on three replicas. Its tables were 77 to 90% full. At 90%, an insert into a sorted table moves about 50 entries, and each growth of 15% copied the whole table.
Its prefetches were loads, which wait for their page walks. An earlier prototype with half-empty tables on huge pages took a decision from 9.0 to 7.9 µs, at 14 to 32 bytes per outcome.

## Options

`BenchmarkIndex` grows one index, on a busy shared machine. A leader also looks each key up. The limit is about one cache miss per entry, or 100 ns, and less where misses overlap.

| Load, % | Prefetch | Leader, ns | Follower, ns | Mean bytes per entry |
| --- | --- | --- | --- | --- |
| *One or two runs of 20 million entries* | | | | |
| 77–90 | Loads | 399 | 401 | 13.2 |
| 68–85 | Loads | 309 | 265 | 14.4 |
| 45–85 | Loads | 248 | 222 | 17.4 |
| 64–84 | Instructions | 245, 211 | 184, 180 | 15.0 |
| The same on huge pages | Instructions | 219, 210 | 169, 157 | 15.0 |
| *Three alternating runs of 10 million* | | | | |
| 77–90 | Loads | 376, 363, 382 | 340, 332, 347 | 13.2 |
| **70–85** | **Instructions** | 258, 253, 279 | 201, 237, 228 | 14.2 |

These are µs per decision of the Go client's batches, with five clusters at once on six cores each of a quiet machine:

| 77–90, loads | **70–85** | 70–85 on huge pages | 50–85 | 70–85, and a heap ballast of 96 MiB instead of 16 |
| --- | --- | --- | --- | --- |
| 9.80, 7.70, 7.96 | 9.51, 7.37, 7.59 | 9.52, 7.48, 7.55 | 9.16, 7.29, 7.45 | 9.72, 7.48, 7.72 |

## Choice

70 to 85% saves 4% of a batched decision for one more byte per outcome and replica, and keeps the bound of 16. Another 2% would cost about 2.5 bytes more, and refusals are never dropped.

**Wrong guess: huge pages are the gain.** They gave nothing in a node. Commit `0fcb6e53` has them, and `dd2c9b92` reverts it. A larger ballast gained nothing either, and added 60 MiB to each node.
The only new heap setting is a soft limit of 70% of a container's memory. It leaves room for the index, which is outside the heap, and has not been measured under memory pressure.

## Larger record writes: rejected

A prototype had gained 20% with them, once its WAL was 90% busy. These are three alternating runs on 16 cores of a quiet machine.

| A write starts at; bytes per sync | Batches, thousands/s | Their CPU, µs | p99 of 256 single callers, ms |
| --- | --- | --- | --- |
| **128 KiB; 256 KiB** | 663, 633, 639 | 6.06, 6.37, 6.20 | 4.35, 4.42, 4.91 |
| 128 KiB; 1 MiB | 663, 612, 638 | 5.95, 6.39, 6.19 | 4.58, 4.46, 4.93 |
| 1 MiB; 2 MiB | 673, 591, 643 | 5.58, 6.28, 5.87 | 4.59, 5.13, 5.31 |

The batched rate is bound by the event loops here, so 5% less CPU gave no more decisions, and cost single calls 6 to 16% of their p99. Measure it again once the disk is the limit.
