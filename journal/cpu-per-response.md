# CPU per response

The code of the `io_uring` writer, the deferred third copy and the wait of small batches is only in `57ca07e`: [the merge omitted it](merge-of-the-features.md#omitted).

## Problem

On a quiet 32-core machine, `onsale-15` cost 651–665 µs of CPU per response, against 593–606 at 0bc6e99.
`batch/escrowd-any` cost 8.3 µs per decision, against 7.1.

All figures below are from that machine while it was shared, at load averages of 13 to 48. On-sale runs last 12 s,
and the versions ran concurrently. Batch runs last 3 to 5 s, and alternated.

## Where it went

Shares of `perf` samples, callees included, on `onsale-15` at 40 or 50% of its rate:

| Cost | 0bc6e99 | Before | After | Change |
| --- | --- | --- | --- | --- |
| Row writes | 0.6% | 1.9–2.2% | 1.6–2.0% | A replaced row is decoded only if it is in an index |
| Zero-filling WAL segments | 0.2% | 1.6–1.8% | 1.1% | One shared zero buffer |
| Latency meters | | 0.5–0.7% | 0.3–0.4% | A slice of followers, not a map |
| `/proc/stat` | | 0.5–0.6% | 0.2–0.3% | Only the first line is parsed |
| The checkpoint trigger | 0.1% | 0.4–0.5% | 0.1% | The WAL caches its size |
| Allocation | 5.3–5.8% | 5.5–6.6% | 5.4–5.9% | The zero buffer; short queues keep their capacity; fewer objects per Raft message |
| `CLOCK_BOOTTIME` | | 0.6% | 0.7% | None: leases need it, and Go offers no vDSO call for it |

Watermarks, witnesses, quotas and name checks were not among the 70 most costly functions. The changes in the table
add up to about 2%, which the totals cannot resolve: they moved by -4 to +3% in six runs.

## The fallback to blocking writes

A trace of context switches showed that ext4 sometimes runs the sync inside `io_submit`. One such call above 5 ms
disabled asynchronous writes for the next 1,000, in 0bc6e99 too. Blocking writes and the runtime's monitor thread then
took up to 25% of the samples. The fallback now lasts 10 writes per millisecond of the delay, up to 1,000. By itself:

| | CPU before, µs | CPU after, µs | p99 before, ms | p99 after, ms |
| --- | --- | --- | --- | --- |
| Two threads, HTTP | 893, 906, 942 | 730, 801, 917 | 95, 40, 16 | 112, 39, 16 |
| One thread, Go client | 913, 868, 869 | 895, 873, 809 | 34, 51, 113 | 76, 58, 113 |

The gain needs a busy disk. The p99 was worse in three of six runs, possibly because more submissions can stall the
loop. The machine was too noisy to decide that.

## Batches

Row writes took 7.4% of the samples, against 3.1% at 0bc6e99, and take 6.3% without the second decoding. Socket calls
per decision had also risen by half, which suggests smaller Raft batches: 0bc6e99 paced them by commit latency, and
the present pacer is off on a large machine. A batch below 64 KiB now waits while `bulkBytes` are in flight.

| `batch/escrowd-any` | CPU per decision in six rounds, µs | Mean |
| --- | --- | --- |
| 0bc6e99 | 9.8, 8.8, 9.2, 12.2, 9.3, 9.2 | 9.8 |
| No such rule | 10.7, 9.6, 10.4, 12.3, 9.8, 10.6 | 10.6 |
| **64 KiB** | 10.4, 9.4, 9.9, 11.9, 9.6, 10.8 | 10.3 |
| 16 KiB ("Hold small batches while 16 KiB are in flight") | 10.2, 10.1, 9.3, 11.2, 10.5, 10.9 | 10.4 |

The higher threshold gains as much, and single requests reach it less often. Waiting for 128 KiB gained nothing more.

## Wrong guess

Cache misses on keys seemed to dominate the B-tree's search. With 16 bytes of each key inside the nodes ("Keep each
key's prefix in the row table's nodes"), row writes rose from 6.3% to 7.8% of a batch run, probably because the
comparison became an indirect call.

## What is left

Neither benchmark is back at 0bc6e99. The on-sale cost 730, 801 and 917 µs against 756, 798 and 810, and the last pair,
which had the fewest blocking writes, is the best guide to a quiet machine. These were not tried:

- A hash table in front of the B-tree. The search is about 1 to 3% of the samples.
- Reading a socket only after the poller reports data. 45% of reads return `EAGAIN`, in both versions.

## Idle nodes

Once traffic goes to [few shards](active-shards.md), most nodes are idle, and 1% of a core in each of 200 is 63 µs per response at the peak.
In an idle node's profile, replication had 13%. The scheduler had 30% and the runtime's monitor thread 27%: both wake for each timer.

The transport's ticker now stops while no peer needs it, and the streams' ticker slows to 1 s without calls. With both builds running at the
same time, 20 nodes with 40 streams each went from 2.6 to 1.6% of a core. Up to half of the rest is `bench` reading `/metrics` every second, which
its figures include.

Moving a Go timer back does not cancel the wake-up at its old time, so the loop replaces its timer instead. That was not measured alone.

## Other trials on the on-sale

On half of setup B, single runs between two of the unchanged build, which had 530 and 511 µs and a p99 of 11.6 and 12.9 ms:

| Change | CPU per response, µs | p99, ms | Bytes to disk per response |
| --- | --- | --- | --- |
| Background writes and syncs through `io_uring`, so that they never hold the only thread | 518 | 13.7 | 11,000 |
| No heap ballast | 518 | 13.5 | 11,500 |
| 96 MiB of WAL zero-filled before the start | 502 | 15.2 | 5,200 |

Profile-guided optimization gave 749 and 767 µs against 726 and 768 on one machine.

Without a node's ballast, 256 callers got 92,000 to 97,000 decisions a second against 95,000 to 96,000. **It was deleted on that evidence, too soon.**
With plain HTTP on three two-thread nodes, in three concurrent pairs on a busy machine, the worst second's p99 was 29 to 38 ms without it and 26 to 29 with it,
and the median 3 to 4% higher. It is back. The proxy, in one such pair, used 145 µs per grant with it and 155 without.

## The local on-sale's p99

`onsale-15` for 8 s on a quiet 32-core machine, three alternating runs, with appends to one follower:

| Build | p50, ms | p99, ms | p99.9, ms | CPU, µs |
| --- | --- | --- | --- | --- |
| `0bc6e99` | 1.53–1.58 | 3.04–3.10 | 6–10 | 555–566 |
| Small batches always wait for the commit | 1.87–1.90 | 4.09 | 8–9 | 562–566 |
| They never wait | 1.70–1.81 | 3.54–3.85 | 9–11 | 570–595 |
| Also a WAL that is zero-filled beforehand | 1.66–1.72 | 3.38–3.47 | 12–15 | 558–575 |
| Also one thread, with background I/O through `io_uring` | 1.41–1.46 | 3.10–3.34 | 14–24 | 446–458 |
| They never wait, and one thread | 1.54–1.59 | 3.84–5.66 | 37–89 | 461–466 |

No variant beats the p99 of `0bc6e99`. Batches were then made to wait only while commits take 1.5 ms or more. Filling the WAL beforehand
would cost every node over 40 MiB at each start, and only moves the writes. One thread needs it, and still has the longer worst waits.

The full 20 s run, with that rule and while the ballast was missing, had a p99 of 5.73 ms against 3.21 at `0bc6e99` in its one quiet pair.
With the ballast, three alternating runs of 8 s compared the suspects, on a machine whose fsync took 0.4 ms instead of 0.3.
An asterisk marks a run with over 1% of steal time.

| Build | p50, ms | p99, ms | CPU, µs |
| --- | --- | --- | --- |
| `0bc6e99` | 2.01–2.35 | 6.37\*, 4.08, 4.01 | 625–647 |
| Batches wait from 1.5 ms | 2.42–2.56 | 7.26, 5.41, 5.82 | 627–663 |
| Also appends to both followers | 2.61–2.88 | 7.26\*, 5.98, 7.68\* | 732–761 |
| Also appends to both followers, below 1.5 ms only | 2.51–2.67 | 5.95, 5.79, 5.95 | 694–722 |
| Also blocking writes instead of `io_uring` | 3.26–3.71 | 8.19\*, 9.54\*, 7.52\* | 891–930 |
| **Batches never wait** | 2.37–2.40 | 4.83, 4.83, 4.89 | 680–688 |
| They never wait, and appends go to both followers | 2.40–2.59 | 6.37\*, 4.83, 4.89 | 793–804 |

**Wrong guess: the deferred third copy.** Appending to both followers costs 15% more CPU and does not lower the p99. The wait for the commit was
the cause: a slightly slower disk is enough to reach 1.5 ms. The threshold is now 3 ms. Three alternating runs of the full 20 s on another machine, as p99 in ms:

| Build | Up to 1% of steal time | Under 0.1% | 19 to 30% |
| --- | --- | --- | --- |
| `0bc6e99` | 4.32 | 2.96 | 54.5 |
| Batches wait from 1.5 ms | 11.3, with the most steal time | 3.69 | 97.8 |
| **From 3 ms** | 5.09 | 3.62 | 33.3 |
| From 3 ms, with `io_submit` instead of `io_uring` | 4.00, with the least | 4.25 | 28.0 |

With a fast disk the threshold makes no difference, since commits stay below both. Its effect on separate machines was not measured alone.

Three more alternating runs of the full 20 s, all with under 0.1% of steal time:

| Build | p50, ms | p99, ms | Hot show p99, ms | CPU, µs |
| --- | --- | --- | --- | --- |
| `0bc6e99` | 1.56–1.65 | 3.31, 3.23, 3.01 | 3.38–3.82 | 587–597 |
| Batches wait from 3 ms | 1.66–1.95 | 4.08, 4.09, 3.44 | 4.16–4.86 | 573–633 |

**Open:** the p99 is still 1.14 to 1.27 times that of `0bc6e99`, and no variant explains it. About 0.4 ms came with the earlier
[recovery and storage changes](torn-blocks.md#end-to-end).

## 256 callers

In four alternating runs, three nodes made 91,000 to 98,000 decisions a second at 26 to 28 µs, against 96,000 to 103,000 at 32 to 35 µs at `8ae7aad`.
Appends to both followers gave 93,000 to 103,000. Also without the wait for commits, the client's coalescing and sending before the flush, it was
88,000 to 95,000 at 34 to 38 µs.

## Bytes written

A response adds about 200 bytes to each log, but a flush writes 4 KiB. `bench` reported 13,300 bytes per response with paced flushes, 17,000 without
them, and 11,500 now. Over half of that is the zero-filling of new segments, which ends after a node's first 40 MiB or so, when it
starts to recycle them. The steady cost is the last row above.

Flushes of 512 bytes would cut it further, but a device that tears its 4 KiB block would then [damage acknowledged frames](torn-blocks.md).
