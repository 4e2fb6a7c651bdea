# A node's threads

## Problem

At light load the Go scheduler and its monitor thread took [40% of a node's CPU](commit-path.md#remaining-bottlenecks). Each flush started a goroutine, which
woke a chain of idle threads, and its `io_submit` woke the monitor, which then polls every 20 µs. The plan was a goroutine that owns an epoll instance, like the bare job's.

**The Go scheduler on one processor is that loop already**: one thread, one epoll instance, and no hand-off through the kernel. With a raw `io_submit` the monitor stays
asleep too. That is [unsafe](frozen-file-systems.md), but it shows what a single poller of our own could gain, so it was measured first.

## Options

Each cell has three runs on an idle 32-core virtual machine with one disk, and each series is from another such machine. Runs last 3 to 7 s. Waits are in ms, and CPU in µs per response.
The default was 10 threads per node for `light-load`, and 2 for `onsale-15`. The third series rotated the order of its rows.

| Series | Threads | `light-load` p50 | p99 | CPU | `onsale-15` p50 | p99 | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Default | 1.74–1.96 | 3.42–3.81 | 1,301–1,432 | 2.64–3.02 | 5.09–6.01 | 835–863 |
| 1 | One | 1.60–1.75 | 4.03–4.19 | 918–966 | 2.50–2.67 | 5.57–6.08 | 649–675 |
| 1 | One, and a raw `io_submit` | 1.49–1.57 | 3.98–4.25 | 748–777 | 2.30–2.43 | 5.54–5.92 | 553–573 |
| 1 | One, and a standby that only occupies a second processor | 1.50–1.65 | 3.95–4.48 | 716–770 | 2.37–2.93 | 6.27–7.42 | 528–565 |
| 2 | Default | 1.84–1.92 | 3.55–3.65 | 1,393–1,442 | 2.85–3.02 | 5.66–6.14 | 854–874 |
| 2 | From one, following the load, and two during each background job | 1.60–1.83 | 4.13–4.54 | 925–1,022 | 3.01–3.42 | 6.46–11.8* | 720–757 |
| 3 | Ten | 1.57–1.81 | 3.01–3.44 | 1,211–1,358 | | | |
| 3 | Two | 1.56–1.71 | 3.13–3.34 | 1,127–1,159 | 2.81–3.07 | 5.28–5.95 | 839–868 |
| 3 | One | 1.42–1.56 | 3.33–3.57 | 861–919 | 2.65–2.70 | 5.95–6.46 | 673–693 |
| 3 | One, and a disk thread | 1.43–1.53 | 3.47–4.19 | 786–813 | 2.77–2.80 | 6.24–7.46 | 597–605 |
| 3 | **Two, and a disk thread** | 1.51–1.54 | 3.10–3.20 | 908–937 | 2.77–2.94 | 5.28–5.73 | 715–749 |

\* The host withheld 11 CPU-seconds from the worst run.

The code of the other rows is in the commits "Try one thread per node, with a second one during long jobs" and "Try other arrangements of a node's threads".

## Choice

The disk thread, beside all of the node's threads. The p99 is the main number, and **every design with one polling thread raised it**. By itself, the disk thread saves 14 to 17% of the CPU on
two threads, and 13% on ten (three pairs on a busy machine). It takes 0.05 to 0.15 ms from the p50. `GOMAXPROCS=1` remains for an operator who prefers CPU to the p99, and such a node runs as before.

The disk thread waits in a raw futex call, so it keeps its processor, and the monitor never enters the sleep from which a system call would wake it. Its `io_submit` is an ordinary
call, so a frozen file system blocks only that thread. If it is blocked or preempted, the futex wakes nobody, and the job gets a goroutine as before.

It runs from 5% of a core to 70% of all threads. Both limits are reasoned, and were not varied. The runtime preempts it every 10 to 20 ms, which an idle node should not pay for. In a
saturated process, goroutines that are queued on its processor would wait that long. So an idle node and an overloaded one have no disk thread.

**Cost:** the monitor then looks only every 10 ms. If background writes block all other threads at once, the network waits that long. Three pairs of runs each:

| Nodes | With the disk thread | Without |
| --- | --- | --- |
| On two cores each, `light-load`: p50; p99; CPU | 1.44–1.46; 2.48–2.80; 898–925 | 1.46–1.50; 2.48–2.58; 1,089–1,115 |
| 100 grants/s on a busy machine: CPU | 1,975–2,101 | 2,228–2,355 |
| 4 grants/s and a scrape each second, on a busy machine: % of a core | 2.2–2.3 | 2.1–2.2 |

Under `fsfreeze` of ext4 and load, `/readyz` was `503` within 31 ms, and `/metrics` reported the stall.

A model-labelled review read the hand-off for lost or repeated jobs, and the wait for its effects on collections, timers and `GOMAXPROCS`. It found no fault. The thread stops by the CPU time that the process gets, so it stays
in a process that other programs starve.

## Wrong guesses

- **A node can start from two threads, and add more as its load grows.** That saves 12% of the CPU against ten at an equal p99, and was merged. But all those runs had a steady load. When one node with eight threads went
  from 500 to 25,500 requests/s at once, its p99 was 80, 109 and 165 ms, against 2.2 to 3.4 on fixed threads. Giving it all threads after 50 ms of saturation ("Give a burst all threads after 50 ms") had 20, 95 and 216 ms.
  An opening sale is that burst, so it was removed. With only the disk thread, seven of nine runs had 2.4 to 3.5 ms and two 40 and 47; without it, eight had 2.3 to 3.3 and one 38. The machine was shared.
  The proxy [had the same weakness](proxy.md#a-sudden-burst).
- **One thread would have the shortest waits at 30% utilization.** It has the lowest median. But in 1.7% of the time, one of the three nodes was in a job of 0.5 to 2.5 ms: a scrape of
  `/metrics`, a garbage collection or a poll of the pool table. A single thread polls no socket meanwhile. The needless wake-up of a second thread is also what hands it the poller.
- **Raising `GOMAXPROCS` during such jobs would fix that.** About 40 changes a second, each of which stops the process, made the p99 the worst of all. A change also waits for a whole garbage
  collection.
- **A follower's acknowledgements wait long for its entries to be applied.** Applying them after the packets and responses had left gave 256 callers 80.7, 83.6 and 77.7 thousand decisions a second,
  against 77.0, 78.4 and 84.2. It was not kept.

A poller of our own was not built. It would need two threads to keep this p99, and its own deadlines, admission rounds and coroutines for fasthttp. The raw row bounds its gain at about a fifth of the CPU
and 0.4 ms of the on-sale's median.

## Against the last release

Three alternating runs. Rows marked † are of the build that started from two threads, and were not repeated. `onsale-15` has two in either case.

| | `ac715e8` | Now | Ratio; target |
| --- | --- | --- | --- |
| `light-load` p50 †, beside the bare job's 0.8, 0.9, 0.8 | 2.17, 2.16, 2.19 | 1.46, 1.76, 1.50 | 1.9 times the bare job's; 1.5 |
| `onsale-15` p99 | 7.29, 7.01, 7.42 | 5.57, 5.73, 6.08 | 0.79; 0.5 |
| Its CPU | 901, 881, 877 | 734, 737, 740 | 0.84; 0.4 |
| 256 callers †, thousands/s | 66.6, 66.0, 66.7 | 96.6, 83.0, 87.4 | 1.3; about 2.1 |
| 4,096 callers, `GOMAXPROCS=1` | 215, 201, 218 | 235, 187, 198 | |
| The same with 4 † | 319, 311, 318 | 344, 293, 319 | 1.6 times one thread's; 2.5 |
| The proxy's CPU per id and grant, in the first 2 s of 20,000/s | | 154, 165, 168 | Its code is unchanged |

The [concurrent copy](commit-path.md) is part of these gains.

## What is left

Timers inside the nodes with two threads and a disk thread, as p50 and p99 in µs, in the median run:

| Step | `light-load` | `onsale-15` |
| --- | --- | --- |
| An iteration of the loop | 42, 388 | 47, 393 |
| From the start of a flush until its thread runs | 46, 275 | 53, 418 |
| `io_submit` | 43, 374 | 34, 438 |
| The whole flush | 445, 978 | 886, 2,012 |

- **The on-sale's p99 is the one disk.** Its 15 nodes make 26,000 synced writes a second, and a commit waits for the flush in progress and then for its own. On tmpfs, a variant of series 2 had a
  p50 of 1.4 to 1.6 ms and a p99 of 3.3 to 4.9, so the rest is wake-ups of halted virtual cores, the generator's included.
- **256 callers are limited by latency.** On tmpfs they reached only 102,000 to 105,000 a second, against 77,000 to 84,000 on the disk.
- **Streams are limited by the loop**, which had 64% of the nodes' CPU with 4,096 callers, before [the index left it](applying-entries.md). More cores could thus give at most 1.6 times one core's rate.
- **The proxy's profile is flat.** At saturation, socket calls are 36%, fasthttp about 15%, and no function of the relay or the client has more than 5%. An id and a grant are two HTTP exchanges.

Each `Advance` also searched every replica's rows for the shard's clock twice, which was 2.1% of the samples at light load. It now does so only after a change.
