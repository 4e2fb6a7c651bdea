# Flush pacing

## Problem

A batch costs four messages and three fsyncs whatever its size. On one-core machines, a bare 2-of-3 write
at 1,667 a second had a p99 of 25 to 38 ms when flushed at once, and 7 ms when flushed every 4 ms. On a
large machine a fixed 4 ms would use most of the 5 ms target.

## Options

Proposals are paced and the WAL is not: a follower's fsync is caused by a leader's batch, so delaying the
batch saves messages as well, and a wait is paid once.

`BenchmarkReplication` at 50,000 records a second over three hosts in one process, real disks, channels as
the network. Ranges of three alternated runs on a shared 32-core AMD EPYC machine with a load average of 16
to 22, at commit 1b97406. CPU is per record, over all replicas.

| Interval between batches | CPU, µs | fsyncs/s per node | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| *All cores* | | | | |
| None; 4 batches in flight | 44–51 | 2,651–3,047 | 0.70–0.81 | 2.1–4.2 |
| The commit latency, at most 4 ms | 34–40 | 2,574–3,232 | 0.79–0.97 | 2.0–4.0 |
| Twice that, at most 4 ms | 28–29 | 1,938–2,056 | 1.1–1.2 | 2.7–3.0 |
| 4 ms | 15–16 | 514–584 | 2.8–3.1 | 5.5–6.0 |
| *All three hosts on one core* | | | | |
| None | 13–14 | 892–1,139 | 2.1–2.8 | 6.1–9.4 |
| The commit latency | 10–13 | 841–984 | 2.7–2.9 | 18–29 |
| Twice that | 9–12 | 669–837 | 2.8–3.6 | 8.4–16 |
| 4 ms | 8–10 | 473–641 | 3.5–4.1 | 13–18 |

## Choice

The interval follows the smoothed commit latency, with a burst of one batch. A single caller is never
delayed, since its next batch follows its last commit. A fast machine stays under 1 ms, and a saturated one
approaches 4 ms with no configuration. A batch of 64 KiB is not paced.

The wrong guess was that pacing would lower the p99 on one core. Here it saved about a fifth of the CPU and
the p99 was worse in all three runs. The core was shared with other jobs, and the benchmark has no TCP, TLS
or HTTP to compete for it, so this neither confirms nor refutes the one-core figures above. The choice rests
on the CPU saved, at a cost of about 0.1 ms at the median when cores are free.

With the whole product in the path, that cost was 0.3 to 0.4 ms, since a timer has a resolution of 1 ms.
Pacing therefore starts only at a commit latency of 2 ms: see `journal/thread-wakeups.md`.

## On saturated machines

Five sites of 40 one-core machines each took 433 HTTP requests/s per node, with another setting in each site. The
second run rotated the settings.

| Interval | p50, ms | p99, ms | Disk writes/s per node |
| --- | --- | --- | --- |
| The commit latency, at most 4 ms | 48, 43 | 522, 676 | 755, 899 |
| The same, at most 8 ms | 44, 41 | 1,278, 520 | 712, 706 |
| The same, at most 16 ms | 36, 45 | 655, 557 | 746, 646 |
| Twice the latency, at most 16 ms | 40, 31 | 1,016, 418 | 645, 566 |
| Twice the latency, at most 32 ms, no burst | 28, 30 | 293, 272 | 569, 536 |

**Wrong guess: the cap was the limit.** An interval equal to the latency leaves the pipeline always busy, so a
higher cap gains nothing. The last row would, however, halve the rate of a lone caller on a slow disk. The
interval therefore grows only with the latency above 7 ms and above twice its minimum, which is queueing.
A first threshold of 4 ms mistook the jitter of a test's network for that.

On `onsale-200`, in three alternating runs, this rule alone took the ordinary p99 from 180–187 ms to 147–173 ms.
That is less than the table promised, since only one site in five is saturated.
