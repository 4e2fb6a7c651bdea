# Torn blocks and ignored sync flags

## Problem

Storage assumed that rewriting bytes unchanged cannot damage them, and that `RWF_DSYNC` syncs. With one node, `replicas = 1` and serial grants:

| Check | `0bc6e99` | Now |
| --- | --- | --- |
| Under gVisor (Debian's `runsc` 20221219): acknowledgements after which the host's `cachestat` still showed unsynced WAL pages 50 ms later | 148 of 300 | 0 of 300 |
| The same without the delay | 300 of 300 | 12 of 300, presumably later writes in flight |
| Garble the WAL's last block after 74 grants | 35 left, no error | 74 left |
| Garble the block before it | Refuses to start | Refuses to start |

The in-memory file system shared the first assumption, so no test could see it. Once its crashes garbled whole blocks, the existing crash tests of both the WAL and the record log failed within 15 seeds. Four writes touched acknowledged bytes: a flush, recovery's truncation and rewrite of the last frame, an append to the record log, and that log's truncation. The record log is the worse case. The WAL that covered its last block is already deleted, and a site's replicas rewrite the same block at about the same time.

## Options

Only the chosen ones were built.

| Write | Chosen | Rejected |
| --- | --- | --- |
| Flush | Pad frames to whole blocks, and give the segment header its own | Alternating between two copies of the last block keeps the log dense, but recovery would have to merge them. A flush wrote whole blocks already |
| Recovery | Replace the last segment with a copy | A sync without a rewrite does nothing after a failed sync |
| Record log | Write whole blocks only, and keep the incomplete one in an atomic file | Padding makes offsets differ between replicas. Storing the block in the checkpoint saves two syncs per checkpoint, but exposes it to the replication layer |
| Damage to the last flush, `replicas = 1` | Write an empty frame when the log becomes idle | Acknowledging after that frame closes the remaining window of one write, but doubles every wait |

## What padding costs

A 500-byte flush now uses 4 KiB of the log, so the checkpoint threshold counts bytes on disk. Counting records would let the log grow to eight times that threshold.

I expected no other cost. But a node now zero-fills about 40 MiB of segments early in an on-sale, until it can recycle them. This is the latency of 4 KiB synchronous writes while 15 threads fill 8 MiB each, over four runs:

| Filling | Duration, s | p50, ms | p90, ms |
| --- | --- | --- | --- |
| None | | 0.47–0.63 | 1.6–1.9 |
| At once, as in `7f33e1c` | 0.18–0.27 | 3.3–6.1 | 5.0–11.8 |
| 256 KiB every 50 ms | 1.7–1.8 | 0.61–0.93 | 2.0–2.6 |

So the next segment is now filled in proportion to the use of the current one. Writing a new block each time costs the same as rewriting one: both had a p50 of 0.29 ms in 2,000 interleaved writes. A threshold of 8 MiB made no measurable difference to 15 concurrent logs.

## End to end

These compare `0b979fb` with the same commit plus the storage changes alone. Figures are the median (minimum–maximum) of five alternating runs of `benchmarks/peers` and `onsale-15`. Other work kept the 32 cores at a load average of 50 to 75.

| Measure | Before | After |
| --- | --- | --- |
| Batches, thousands/s | 330 (295–398) | 324 (294–419) |
| 256 callers, thousands/s | 50.4 (41.8–62.7) | 47.3 (38.7–51.4) |
| The same with `replicas = 1` | 69.3 (66.1–103) | 64.3 (54.7–78.4) |
| One caller with `replicas = 1`, p50 in ms | 1.0 | 1.2 |
| On-sale, CPU per response in µs | 448 (416–533) | 445 (437–472) |
| On-sale, ordinary p50 in ms | 4.9 (2.9–8.5) | 6.7 (5.2–8.4) |
| On-sale, ordinary p99 in ms | 23.6 (15.9–41.0) | 31.9 (23.6–52.2) |

The on-sale's median waits are 35% higher, with overlapping ranges. Its p99 on an idle machine is 3.4 ms, so these runs mostly measure the other work, and do not settle the cost. Running both builds at the same time saturated the machine; each had the lower p99 in two of four runs.

On an idle machine, all recovery and storage changes together, with the rest of commit `e619a7e`, took the ordinary p99 from 3.29 (3.15–3.34) to 3.65 (3.60–3.76) ms in three alternating runs.
