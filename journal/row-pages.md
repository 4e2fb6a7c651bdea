# Rows in pages, and holds in expiry order

## Problem

On two-core machines with no rebalancing at all, applying rows took 17% of a hot node, checkpoints 7% and expiries 7%. A local profile of `record-burst-15` with 1,000 times the limits agreed:
6.4 of 40 sampled µs per response were row writes, and garbage collection and checkpoints were 2.7 more.

- A hold was an allocation and an item in two B-trees on each of three replicas, and in a third tree at the leader: 14 tree operations from its grant to its end.
- The writes were meant to run off the event loop. But the disk budget measured the rows every 100 ms, and every point read and every search for placed children first applied the whole queue. About two thirds ran on the loop.

## Choice

1. **Pages.** Rows live in pages of up to 96 rows or 4 KiB, as two arrays without pointers. A B-tree holds only the pages, and a clone copies a page at its first write. A row costs no allocation, and the collector does not visit it.
2. **Reads leave the queue alone.** A point read looks in the queue first. The disk budget uses an upper bound while the disk has room. An index of one kind of row waits only for writes of that kind.
3. **A hold's key has its whole deadline**, so the rows are the expiry queue, and followers keep no index for them. The key of format 6 had only the low 28 bits, which wrap after 75 hours.
   Rows of earlier releases are not converted. They keep their index until they end.

`BenchmarkHoldRows` has the rows of one hold on three replicas and at the leader, on one thread, with the benchmark's own ids. Cells are three alternating runs on a busy shared machine, in µs. Compare only within a group.

| Build | 50,000 open holds | 1,000,000 | Allocated bytes; objects |
| --- | --- | --- | --- |
| `443e1dfa` | 7.5, 12.5, 8.6 | 11.4, 12.9, 13.8 | 1,256; 11 |
| Pages, with the old keys and their index | 7.7, 6.2, 7.6 | 15.5, 11.8, 15.7 | 1,935; 14 |
| And keys in expiry order | 5.9, 2.9, 4.8 | 7.9, 6.8, 7.1 | 1,272; 9 |
| And the queue hashed only when it is read | 3.8, 4.1, 3.3 | 6.2, 6.8, 7.5 | 1,114; 6 |
| *Second group:* the last build | 3.2, 3.5, 3.4 | 7.0, 7.2, 6.4 | 1,114; 6 |
| The last page splits near its end, without a copy of the rest | 2.9, 3.4, 2.7 | 5.5, 6.4, 5.3 | 609; 5 |
| *Third group:* the last build | 2.8, 4.2, 4.8 | 5.8, 4.7, 5.9 | 608; 5 |
| A queue of 256 writes instead of 8,192, and pages of 4 KiB instead of 16 (chosen) | 3.0, 4.7, 4.1 | 7.2, 5.6, 6.3 | 626; 5 |

**Pages alone gained nothing for holds**, since each index entry then needed its own copy of the key. The order of the keys is most of the gain.

## Wrong guesses

- **A long queue pays, because only the last write of a key is applied.** An earlier prototype with 32,768 writes took a response from 102 to 96 µs. But a checkpoint's clone applies the queue on the loop, and the next batch copies a page per write.
  `TestLoopIterationsDoNotGrowWithStoredState` found an iteration that allocated 3.6 MB. With 256 writes, batches of grants took 5.4, 5.3 and 5.7 µs against 5.9, 5.0 and 5.0, and holds 22.8, 20.3 and 24.7 against 24.2, 20.1 and 25.7.
- **Replacing a queued write in place is cheap.** It is three dependent cache misses, and cost the loop more than the pages cost the background.

## What a hold still costs

The target for a hold that expires is 1.5 times a plain grant. **It is missed, at 3.5.** These are µs per decision on three replicas, in JSON batches on 16 cores of a quiet machine, with every answer checked.
The later build has the long queue, and also groups of calls and the [changes to the index](index-load.md).

| `peers throughput -escrowd-mode shard -callers 16 -batch 768` | `443e1dfa` | With pages |
| --- | --- | --- |
| A grant | 8.5, 8.6, 8.6 | 7.3, 7.3, 7.0 |
| With `-hold-ttl 1s -warmup 2s` | 34.2, 33.2, 32.9 | 26.1, 25.8, 24.8 |
| Ratio | 3.9 | 3.5 |

A profile of 24 µs per hold has 3.9 in rows, 3.7 in the allocator and ledger, 4.3 in the record log and its index, 2.3 in file writes, and 1.8 each in the replication layer and the scheduler.
An expiry reads the hold's record back and writes a second one, with an index entry on three replicas. **That alone is about a second grant, so the ratio cannot fall below about 2 while expiries are records.**

Two steps were not built:

- **An expiry without a record**, derived from the deadline and a logged time. The event feed, the off-site copy and a settlement read only the record log, and an expiry into a sold-out pool is a release that may wait. Each would need the derivation.
- **Rows derived from records.** A hold's row and its deletion are about 100 bytes of the log, but followers would have to decode every record to save them.
