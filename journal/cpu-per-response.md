# CPU per response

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
