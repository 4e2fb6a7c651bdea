# Throughput on three nodes

The code of the index inserts off the loop is only in `57ca07e`: [the merge omitted it](merge-of-the-features.md#omitted).

## Problem

256 callers with one request each got about 85,000 decisions a second, barely twice PostgreSQL. At 50
million outcomes, throughput fell to 69% and a restart took 12.4 s.

Unless a line says otherwise, figures are from an otherwise idle 32-core AMD EPYC virtual machine, with
`benchmarks/peers` and 2 s windows. Each cell has three runs, interleaved with the other rows of its
table. The machine's speed moved by 10% between tables, so compare only within one.

## Where 2.9 ms went

Temporary timers, means over one second, in µs. "After" includes a change made for another reason: the
client now sends a batch per round trip, not per 0.5 ms, which moves time from the server to its queue.

| Stage | One caller, before | 256 callers, before | 256 callers, after |
| --- | --- | --- | --- |
| In the client's queue | 4 | 296 | 700 |
| HTTP, outside the handler | 270 | 690 | 550 |
| In the handler, outside the commit | 65 | 430 | 250 |
| Commit | 620 | 1,470 | 1,060 |
| One WAL flush, as the loop sees it | 390 | 600 | 390 |
| The write alone, from submission | 300 | 420 | |
| Waking the caller | 4 | 100 | 130 |

A commit waits for the flush in progress and then for its own, on two nodes. The disk was not the main
cost: on tmpfs the rate was 107,000 and 117,000 against 82,000 and 87,000, and `replicas = 1` reached only
126,000 and 135,000. One thread per node gave the same rate as ten for 55% of the CPU. So most of the time
was spent waking threads.

## Changes

Each row adds to the one before. Rates are in thousands a second.

| Change | 256 callers | Client CPU, µs | Batches | Server CPU in batches, µs |
| --- | --- | --- | --- | --- |
| Start | 77, 76, 72 | 35–39 | | |
| The client does its own socket I/O | 78, 80, 76 | 32–34 | 515, 516, 512 | 8.4–8.6 |
| Index inserts in groups of 64, after loading their slots | 82, 81, 77 | 30–35 | 579, 558, 546 | 7.9–8.4 |
| WAL and packet buffers reused; shorter forwarded answers | 71, 80, 79 | 31–35 | 576, 576, 566 | 7.7–7.8 |

The client's CPU includes the load generator's. The next table uses 7 s of `onsale-15`.

| Change | 256 callers | Batches | On-sale p50, ms | p99 | CPU per answer, µs |
| --- | --- | --- | --- | --- | --- |
| All of the above | 83, 84, 82 | 635, 629, 652 | 2.05, 1.87, 1.75 | 4.13, 3.44, 3.33 | 880, 865, 831 |
| An event's goroutine runs the turn of an idle loop | 84, 84, 86 | | 1.89, 1.87, 1.70 | 4.22, 3.58, 3.38 | 804, 792, 768 |
| The loop submits the WAL write itself | 85, 81, 85 | 611, 612, 640 | 1.70, 1.66, 1.50 | 3.42, 3.23, 3.01 | 670, 658, 621 |

The last two rows take a quarter from the on-sale's CPU and cost batches 3%, probably because the loop now
copies each frame. They have a risk: a submission that waits for the file system's journal stalls the loop.
After one that took 5 ms, the next 1,000 writes go to goroutines.

Reusing the client's batch items was not timed by itself. Between series, the client's CPU fell from 21.5 to
18 µs and the rate rose from 85,000 to 89,000.

## 50 million outcomes

Single runs, except for the last row. The first was on a busy machine.

| State | Share of the empty store's rate | Bytes per outcome | Restart, s |
| --- | --- | --- | --- |
| Start | 69% | 15.6 | 12.4 |
| The changes above; a node's three logs load in parallel | 92% | 16.2 | 12.0 |
| Cached chunks are read from the cache; tables are 77–90% full, not 74–88% | 98%, 78%, 83% | 15.7 | 4.3, 4.2, 4.3 |

**Wrong guess:** that the restart was limited by one scanning thread. Three nodes were reading 15 GB from one
disk with `O_DIRECT`, although all of it was cached, so parallel loading alone gained nothing. The reused
buffers probably added the 0.6 bytes. The fuller tables may have cost throughput, which was not measured
by itself.

## What did not help

| Tried | Result with 256 callers |
| --- | --- |
| 1, 3, 4 or 6 batches in flight per shard in the client, against 2 | 1 was 2 to 8% slower (but faster with the earlier 0.5 ms slots), 3 the same, 4 and 6 up to 12% slower. A shorter queue is paid for with more commits. |
| 1 or 2 Raft batches in flight, against 4 | Up to 6% slower |
| No pacing | 85 and 91 against 82 and 87; it rarely starts at this load |
| Syncing the record log every 512 KiB or 1 MiB | 6 and 13% faster in one series, and no gain in three later ones |
| A 64 MiB ballast; `GOGC=800` | No gain; p99 5.7 against 6.7 ms in one run with `GOGC` |
| Yielding after starting the WAL's goroutine | 87, 82 and 82 against 71, 80 and 79; replaced by the direct submission |

**Wrong guess:** that `net/http`'s goroutines were most of the 690 µs outside the handler. Removing them
saved about 100 µs, and 4%. The rest is the wake-up of an idle thread at each end, and of the 25 callers.
`GOMAXPROCS=4` for the client and the nodes gave 99,500 against 83,900 in one run, but a library does not
choose that.

Not built: applying followers' entries after the turn's packets have left, and reusing the index's
mappings. They are 20% of the loop with 256 callers and 10% in batches.

## Background work

`benchmarks/background` runs each task during `onsale-15`. Expiring 100,000 holds back to back raised the p99
of that second from 15 to 119 ms on a busy machine. Groups of 16 each millisecond gave 10.0 against 3.5 ms
on the idle one. Each group is a commit, and 15 nodes share one disk, so I expected groups of 48 every 4 ms to
help. They gave 12.0, 13.2 and 6.8 against about 3.2 ms, so the commits are not the main cause. It has
not been found.
Pacing ends when a hold is 750 ms overdue, because its units must be on sale within 2 s.

Creating and auditing the 30,000 pools of `small-pools` took 75 s because the tool had 200 calls in progress
and each waits for inter-site round trips. With 1,000 it takes 15 s, on a busy machine.

## Index inserts off the loop

In batches, index inserts were 30% of the event loop. Two thirds belong to followers, which look nothing up. Each 4,096 queued entries now go to a
goroutine, and any lookup waits for it, so no result depends on timing. An insert that must read the log returns to the loop.

By itself, on a busy machine, that gave 544, 412 and 508 thousand a second against 489, 425 and 412. The loop is still about 87% busy. The leader's
lookups and its own inserts are a quarter of it. Prefetching the lookups of a whole batch was not tried.

| Alternating on an idle machine, thousands/s | `8ae7aad` | With this and all other changes | Best peer | Goal |
| --- | --- | --- | --- | --- |
| 256 callers | 84, 93, 99 | 71, 72, 92 | 30, 29, 30 | 119 |
| Batches | 527, 527, 598 | 539, 536, 636 | 68, 69, 87 | 692 |

Both goals are missed, and single requests became slower. Their rate is 256 divided by the latency, which rose from 2.6 to 3.3 ms. The median of
light plain HTTP traffic rose too, by 0.4 ms, so the cause is probably in the commit path and not in the client.
