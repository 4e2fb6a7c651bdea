# The CPU time of allocators and rows

## Problem

In [the record on-sale](record-on-sale.md), a saturated node's one event loop is the limit, while a quarter of its two cores is idle. In profiles of two such machines, advancing
pools took 47 and 56% of the loop. In the hot site most of that was waiting requests, each of which scanned every peer's claims and added up every site's floor. In another site,
applying rows took 17%. The work below changes no decision of the protocol.

## Method

The simulator spends most of its time in Raft and its own network, and the machine has no performance counters. `BenchmarkRecordAllocators` therefore runs only allocators and
row tables: 15 shards, three replicas each, and ten of the 400 shows, of which one is hot. It has 795,000 responses, with 2.3 messages and 4.4 advances each. Its digest covers the code and
time of every response.

```sh
go test ./internal/testing/escrowtest -run '^$' -bench RecordAllocators -benchtime 1x
```

The five builds ran at the same time on four cores of a busy machine, three times. Each row includes those above it, and all have the same digest. Times are µs per response, and include about 5 for the benchmark's own maps.

| Change | All threads | The loop | Advancing pools | Rows on the loop | Allocations |
| --- | --- | --- | --- | --- | --- |
| None | 64, 56, 64 | 58, 52, 60 | 24, 21, 25 | 17, 15, 18 | 43 |
| 1. Replace rows in place | 59, 52, 55 | 55, 49, 52 | 26, 23, 24 | 13, 11, 11 | 30 |
| 2. Cache the sums of claims and floors | 55, 50, 50 | 51, 47, 46 | 23, 21, 21 | 12, 11, 11 | 24 |
| 3. Prefetch the pools' state | 48, 45, 47 | 44, 41, 43 | 18, 16, 17 | 11, 11, 11 | 24 |
| 4. Apply rows in batches, off the loop | 48, 41, 44 | 37, 31, 33 | 19, 16, 17 | 0.9, 0.7, 0.9 | 25 |

1. Most writes replace the row of a pool or a link, and their keys share a prefix, so each comparison in the tree missed the cache. A replaced row is now found by a hash, overwritten, and decoded once.
   A clone ends that for each row until its next write. A transfer also no longer writes its pool's unchanged row, which was 15% of all writes. **Cost:** 8 bytes per row, and about 130 more per replaced row, by the sizes of the types.
2. The peers' exclusive claims are sorted and summed once per event, and a request finds its part by a binary search. The sum of other sites' floors lasts until one changes or expires. Lists of claims, targets and matches
   reuse their memory. With the hot show alone on 40 shards per site and iterations of 60 ms, advancing pools fell from 4.2 to 3.2 s in one run.
3. An advance follows pointers to about 20 objects, and took their misses one by one. Eight pools are now prefetched breadth first. The instruction needs 15 lines of assembly, so only amd64 has it.
4. Each 256 writes go to a goroutine, and a read first waits for them, so results stay deterministic. Rows with a one-byte key, which a replica reads after each commit, have a copy that needs no wait.
   The batch also halved the rows' CPU time, from 10.3 to 5.4 s in one pair of profiles, probably because the trees and their code stay in the cache.

## Real processes

`record-burst-15` at 75,000 attempts/s, without reads, faults or TLS, in three alternating pairs on a quiet 32-core machine. All passed the checks. Waits are in ms.

| Build | Ordinary p50 | Ordinary p99 | With seats, p99 | CPU per response, µs | Packets per response | CPU-seconds that the host withheld |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 14.7, 12.8, 10.7 | 510, 87, 59 | 545, 229, 207 | 197, 194, 199 | 0.84, 0.84, 0.94 | 19, 19, 10 |
| After | 8.3, 8.1, 8.6 | 54, 52, 58 | 191, 191, 197 | 202, 202, 199 | 1.18, 1.19, 1.16 | 7, 2, 13 |

**Wrong guess: the CPU per response would fall.** Below saturation, a faster loop runs more iterations, with smaller batches and more packets. The gain appears as waits, and the host favoured the new build
in two pairs. The rate at which a node saturates was not measured.

A hold that expires still costs four times a grant: 34.4 and 8.4 µs, against 34.0 and 8.8 before, in one run each. Its rows are inserted and deleted once, and are a sixth of that benchmark's profile.

## The roofline

The loop is bound by memory latency. A pool near its limit has about 80 cache lines, and a shard's pools far exceed a core's 512 KB. An advance still takes 4 µs, a fifth of which is the prefetch itself.
The hot site's 13,000 attempts/s per node, with their confirms, leave the loop about 60 µs per response. These parts now take about 28 of them, before Raft, records, encoding and system calls.
What remains is flat, so the next factor of two must come from fewer messages, or from a second loop per node.

## Not kept

Each figure is one run beside its control.

| Tried | Result | Why not |
| --- | --- | --- |
| Transparent huge pages for the heap, by `madvise` | 57 against 69 µs | Go has no option for it. A process must reserve and free a large block, and its page faults then compact memory on the event loop. The kernel's mode `always` should gain as much without that, and is untested |
| Prefetch a pool when an event first touches it | 13% off the advances and handlers, against 15% for a pipeline before the advances | A long iteration would evict it before its advance |
| Also prefetch the pools of each envelope | 3 to 4% | Within the noise |
| Prefetch the rows of a batch | 4.3 against 4.7 s | 1% of the whole |
| No timers for demands that only expire | 7% of the advances' time, and 0.4% more messages | It changes decisions, for 3% of the loop |

**Wrong guess: the 25 ms polls of waiting pools make an overload worse.** On saturated real processes they were at most 20% of the advances, and all other timers 13%. Messages cause most of the rest:
while holds expire, a site that is not hot has six to nine advances per request, and the hot one two or three.

Each advance still visits every waiting request of its pool, but each visit now takes logarithmic time in the claims.
