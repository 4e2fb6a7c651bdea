# The commit path

All figures are from 18 cores of a 32-core virtual machine that other jobs shared, with three nodes on its one ext4 disk.

## Problem

A flush syncs its frame and then `wal.bounds`, so a commit waits for two write latencies.

The roofline of one lone grant over all three nodes, counted from the bare job's design:

| | Bare job | The node, from an earlier trace of `ac715e8` |
| --- | --- | --- |
| Packets sent | 5 | 5 |
| Synced writes; consecutive ones | 3; 1 | 6; 2 |
| Wake-ups | 14 | 47 context switches |
| System calls | 30 | 114 |

`benchmarks/pathfloor` is now that job: one goroutine in a raw `epoll_pwait`, and one thread for `pwrite`. At 1,333 requests/s, its former
goroutines and channels took 1,027 µs of CPU per response and the new loop 570, both with a p50 of 0.9 ms (one run each).

## The frame and a copy of it, concurrently

A slot of `wal.bounds` grows to 64 KiB, and holds "frame n−1 is durable" and a copy of frame n. One `io_submit` starts both writes. An intact slot
restores a torn or damaged frame, and a torn slot requires only what was durable before. Larger frames keep the consecutive writes. The copy needs no
offset: frame n−1 is always retained, so recovery puts the copy where the replay ends.

Three alternating runs, of 3 s for `light-load` and 2 s for 256 callers:

| | Consecutive writes | Concurrent copy | Bare job |
| --- | --- | --- | --- |
| `light-load` p50, ms | 1.90, 1.75, 1.97 | 1.50, 1.40, 1.58 | 0.8, 0.8, 0.8 |
| p99, ms | 3.55, 2.81, 2.98 | 2.54, 2.22, 2.54 | 1.3, 1.2, 1.5 |
| CPU per response, µs | 1,594, 1,561, 1,631 | 1,398, 1,370, 1,468 | 540, 549, 557 |
| 256 callers, thousands/s | 85, 93, 82 | 99, 102, 94 | |

The bare job's requests go directly to their leader, while `light-load` has hashed ids.

With `GOMAXPROCS=1`, in three alternating runs of 4 s on six cores under heavy other load, `light-load` had a p50 of 6.9, 5.0 and 5.0 ms before, and 5.2, 3.7 and 3.6 with the copy.
The p99 was 20, 23 and 15 against 33, 16 and 14, and the CPU 841, 818 and 894 µs against 779, 834 and 861. Shorter flushes are more frequent, so a response wrote 21 to 26 KB instead of
14 to 18. Slow disks were only simulated, and idle CPU was not measured.

Its tests simulate a power loss before and after every sync of a direct file, and then damage each file in turn. They caught all four mutants.

A second model reviewed the change for power losses, damage, frozen file systems, and hosts without `O_DIRECT` or asynchronous I/O, and found no fault.
**Cost:** a frame of up to 64 KiB is written twice, where its bounds took one block.

### It exposed two faults of hand-overs

The copy was first reverted, because two tests of `replication/shard` failed on more seeds. **Wrong guess: a shorter flush can only help the timeouts.**

| Seeds that fail | Consecutive writes | Concurrent copy | With the fixes |
| --- | --- | --- | --- |
| `TestDrainedLeaderWaitsForTheFlushesOfItsSuccessor` | 3 of 20 | 23 of 40 | 0 of 200 |
| `TestLeadershipReturnsOnlyAfterSlowDisksHaveRecovered` | 0 of 20 | 14 of 40 | 0 of 200 |

- **The Raft library abandons a transfer after a fixed number of ticks**, which a message trace showed: the successor acknowledged the last entry, and
  was never told to campaign. The leader blocked its proposals until its own, longer timeout, and tried again. It now renews the transfer at each tick.
- **A return of leadership began while its timeout was capped.** Its condition used the median of the commits' samples, and the timeout their upper quartile. A sample is
  a wait's age at a tick, so the median is about half the wait. Both now use the upper quartile.

## Remaining bottlenecks

Shares of the nodes' CPU with the concurrent copy, from one `perf record` each:

| | `light-load` | 256 callers | Batches |
| --- | --- | --- | --- |
| The Go scheduler | 30% | 23% | 5% |
| Its monitor thread | 10% | 8% | |
| Socket writes | 11% | 8% | 2% |
| Submitting disk writes | 11% | 6% | |
| The event loop, with its socket writes | 34% | 44% | 67% |
| Applying entries, on the loop | | 9% | 23% |
| Index inserts; index lookups; row puts, on the loop | | | 14%; 7%; 4% |

[thread-count.md](thread-count.md) has the work on the scheduler and its monitor.
[applying-entries.md](applying-entries.md) has the work on batches.

## What separates the on-sale from `57ca07e`

In three alternating runs of the full `onsale-15`, `57ca07e` had an ordinary p99 of 3.77, 4.70 and 3.76 ms at 604 to 635 µs per response, and `1c12b4f3` 5.63, 5.31 and 5.60 at 719 to 749.
Variants of the latter ran for 5 s each, three times in turn, on an idle 32-core virtual machine. They were switches for this measurement only, and none is safe as it was written.

| A flush is | [Third copy](third-copy.md) | p50, ms | p99, ms | CPU, µs | Write requests to the device per response, with cache flushes |
| --- | --- | --- | --- | --- | --- |
| **Two synced writes** | At once | 2.83–3.01 | 5.76, 5.47, 5.63 | 738–769 | 6.3–6.7 |
| | **Merged** | 2.94–3.25 | 5.66, 5.92, 6.56 | 678–702 | 5.9–6.2 |
| One synced write, without the copy | At once | 2.33–2.43 | 4.67, 4.86, 5.18 | 780–808 | 4.0–4.1 |
| | Merged | 2.11–2.45 | 4.29, 4.61, 5.05 | 657–700 | 3.6–3.9 |
| Two writes, and then one asynchronous `fdatasync` | At once | 2.65–2.91 | 5.76, 5.47, 5.86 | 785–816 | 5.0–5.3 |
| | Merged | 2.70–2.96 | 5.54, 6.05, 5.95 | 697–723 | 4.5–4.7 |
| The same in blocking calls | At once | 2.83–3.31 | 5.50, 5.18, 10.9 | 1,011–1,028 | 4.3–4.9 |
| Two writes to tmpfs | Merged | 1.56–1.67 | 4.19, 3.57, 3.71 | 710–739 | 0 |

The copy of the frame thus costs about 0.7 ms of the p99 by itself, and 1.3 ms beside a merged third copy. That is most of the gap in waits, and the third copy is over half of the gap in CPU. The busiest core used 4.3 to 5.0 CPU-seconds
per run, and the median one 1.5 to 1.8. The disk has one queue, so that core presumably takes every interrupt and runs the kernel's sync workers.

**Wrong guess: the two writes could share one cache flush.** That saves a fifth of the requests and no time, so the slots were not moved into the segments.

**One write per flush cannot keep both guarantees.** A power loss may [garble every block of a write](torn-blocks.md), and so may damage after the acknowledgement. With one contiguous write the two disks are identical, whatever the
frame contains. Recovery would have to drop a damaged frame silently, or call a torn one damaged and need an operator after a power loss. The second write stays.

Even without a disk the p99 is 3.6 to 4.2 ms, so half of `ac715e8`'s 7.3 is out of reach on this machine. The profile of `light-load` is flat: system calls have 44%, and the Go scheduler 17%.
