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
