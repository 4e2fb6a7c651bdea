# Pacing the event loop

## Problem

Raft, sockets, system calls and scheduling are paid per iteration or packet. They were 107 of 243 µs per response of `record-burst-15`. On two-core machines, a prototype with one thread and one iteration every 8 ms gave a hot node
70% more responses, together with other changes. But it added about 16 ms to a lone call. The [flush pacer](flush-pacing.md) exempted batches of 4 KiB, which a loaded node always has, and bounded no iterations.

## Options

All runs are of a busy shared machine, unless stated. *Open* is 15 nodes on five cores at a quarter of `record-burst-15`'s rate, with 1,000 times the limits. *Closed* is 256 callers and three nodes on two cores.

| Interval between iterations | Open: CPU per response, µs; median second's p99, ms | Closed, thousands/s | Batches, thousands/s |
| --- | --- | --- | --- |
| None, with the flush pacer | 110, 117; 36, 31 | 111, 79 | 531, 617 |
| A quarter of the commit latency | 99, 96; 36, 30 | 90, 93 | **221, 239** |
| 0.4 times the commit latency | 79, 82; 54, 53 | **8, 10** | **228, 244** |
| *Another series:* none, with the flush pacer | 111; 64 | 75, 73 | |
| Rising with the threads that wait for a core, from 0.75 | 119; 37 | **44, 54** | |
| None, but threads that preempt no other (`SCHED_BATCH`) | 123; 27 | 99, 91 | |

- **Wrong guess: threads that wait for a core show that a pause is free.** A node's own threads wake together, so they wait on a machine that is partly idle too. From a threshold of 0.1, the rule halved a lone caller's rate.
- **A commit takes about three intervals.** A larger fraction than that feeds itself, and the interval stays at its maximum. Large frames need two writes in turn, which is why a quarter was enough to trap batches.
- `SCHED_BATCH` deserves a quiet series. It was not kept, since a node would then wait behind any other program of its machine.

## Choice

On busy cores, a node makes at most five iterations in the time of one commit, and at least one per 8 ms. It can save up eight, which covers a lone call. A batch of 64 KiB counts as an immediate commit.
This replaces the flush pacer and its three conditions in the WAL and the proposals. *Busy* now describes the cores that the process may use: in a cpuset, the host's idle cores had turned pacing off.

| Against the flush pacer | Flush pacer | Loop pacer |
| --- | --- | --- |
| Sell-outs on five cores, through a user-space tunnel: thousands of packets in a run | 365, 319 | 296, 262 |
| Their CPU, µs; median second's p99, ms | 173, 177; 169, 206 | 180, 173; 167, 187 |
| Sell-outs on four saturated cores of a quiet machine: CPU, µs | 176, 182, 176 | 172, 180, 175 |
| Their peer packets per response | 0.96, 1.02, 0.96 | 1.06, 1.03, 0.99 |
| No sell-outs, overloaded: CPU, µs | 60, 49, 52 | 59, 50, 50 |
| Closed, thousands/s; CPU, µs | 94, 65, 62; 12, 16, 16 | 63, 64, 62; **19, 19, 19** |
| Simulated `onsale-15` on 1, 0.35, 0.25 and 0.18 busy cores per node: p99, ms | 8.8, 9.2, 10.8, 16.1 | 5.3, 6.9, 10.7, **18.7** |

**The result is a simpler rule, and no gain in CPU.** It saves a fifth of the packets where those queue, and shortens waits where the flush pacer was too eager. It flushes more often at short commit latencies.
Whether it recovers the 70% on separate two-core machines, whose commits take 10 to 30 ms, **has not been measured**.

## What stands in the way

These are three alternating runs on a quiet 32-core machine. The later build also has [pages of rows](row-pages.md) and groups of calls.

| Measure | `443e1dfa` | Now | Limit or target |
| --- | --- | --- | --- |
| µs per response at 0.7 of `record-burst-15` without sell-outs, on four overloaded cores | 83, 66, 73 | 59, 50, 50 | 15 |
| The same at 0.8 on three cores | | 46, 43, 49 | |
| `onsale-15` p99, ms | 5.38, 5.57, 6.40 | 5.05, 5.12, 5.34 | 3.5: 0.6 times the baseline's 5.76, 5.28, 6.21 |
| `light-load` p50, ms | 1.53, 1.45, 1.64 | 1.58, 1.54, 1.55 | 1.14: 1.5 times the bare job's 0.76, 0.90, 0.74 |
| Its p99 | 3.10, 2.96, 3.38 | 3.50, 3.21, 3.25 | |
| One caller's p50, ms | 0.99, 1.01, 0.89 | 0.88, 0.94, 0.86 | |

One of the overloaded runs of this build failed its checks, and its report was not kept. Of two repeats on two cores, one failed, and only because holds expired over 2 s late.

- **Wake-ups.** With an iteration every 8 ms, the scheduler was still a quarter of the CPU: each packet wakes a reader, whether or not the loop runs. The prototype avoided that by sleeping on the process's only thread, which left a third of a two-core machine idle.
  An overloaded response still takes 0.3 to 0.4 context switches. The next step is one thread that polls every socket itself.
- **Cache misses.** The rest of the profile is flat, and its largest entries are first touches of pools and rows. A bare job takes 1.2 µs per decision in batches, and 5.7 for single callers.
- **At light load, nothing here is on the path.** In an earlier trace of a median call's 1.43 ms, 0.40 are outside the node, 0.36 the two synced writes, 0.16 the previous flush, 0.08 the hand-off to the disk thread, and 0.44 five steps between threads and nodes.
  The target needs 0.4 ms less: that is about all of the wait for the previous flush, the hand-off and the second write. The last two are there for frozen file systems and damaged frames.

## The baseline's p99 was its p90

The manual gave 3.54 ms as the `onsale-15` p99 of `8df4f01`, concluded that it beat this design, and charged 1 ms of the difference to the second synced write. That build's report has no column for the p99.9.
Its p90 is 3.46, 3.26 and 3.76, so the wrong column was probably read. The ratio of the p99s is 0.89, and not 1.5, so there was no such difference to explain. Measured by itself, the second write is about a tenth of `light-load`'s median.
