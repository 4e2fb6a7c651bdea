# Failover does not depend on stored state

## Problem

With 200,000 pools or 3 million holds on three nodes, one kill caused an election storm that outlasted a restart.
A new leader sorted and decoded every row on the event loop. That took longer than the election timeout of
350 ms, so it lost every shard that it led, and each successor did the same.

`benchmarks/state failover` reproduces it. All figures here are from nodes with `GOMAXPROCS=2` on a shared 32-core machine
with a load average of 10 to 80, so they are noisy and pessimistic. Loop iterations were timed by a temporary patch.

| `0bc6e99` | Longest wait | Terms for one restart | Longest iteration |
| --- | --- | --- | --- |
| 100 pools | 0.11 s | 1 | 18 ms |
| 100,000 pools, two runs | 3.4 and 7.6 s | 10 and 21 | 1.0 and 1.5 s |
| 1 million holds | 2.2 s | 12 | 0.6 s |
| 500,000 pools | Not filled in 9 minutes | | 6.6 s |
| 5 million holds | Not filled in 9 minutes | | 12.1 s |

At the last two sizes the storm began without any kill. Four other steps also read everything on the loop: encoding
a checkpoint or a snapshot, installing a snapshot, sorting the pools for a list, and sorting them again when a leader stopped.

## Options

Only the last was built.

1. **Load off the loop.** The heartbeats continue, but the shard still serves nothing for seconds.
2. **Followers keep a decoded ledger.** The leader's runs ahead of the log, so a deposed leader needs an undo log or a
   second copy. [Physical replication](physical-replication.md) was chosen to avoid that.
3. **Store index rows in the log.** It adds a row per hold, and existing directories need a migration that reads every row.
4. **Derive the indexes in memory on every replica, and load pools lazily.** No format changes.

## Design

Rows live in a copy-on-write B-tree (`github.com/tidwall/btree`), whose clone takes constant time. The ledger supplies one
pure function from a row to its ranks in four indexes, and the table maintains them as batches apply.

| Index | A new leader |
| --- | --- |
| Holds by expiry | Clones it, and uses the clone as its expiry queue |
| Links by pool | Decodes a pool at its first use. Until then it has not written that pool, so the committed rows are current |
| Pools with a lease, a deletion or a transfer in progress | Clones it, and resumes 256 rows every 5 ms |
| Rows whose number is bounded, and invalid rows | Decodes them at once, so lazy decoding cannot fail later |

A pool that is marked as leased gets its lease state in the step that loads it, before any release can apply. The
inherited leases count from the election, whenever that step runs.

## What failed first

**Encoding off the loop was not enough.** With 5 million holds, no iteration took over 211 ms, but peers still found the
sender and the receiver of a snapshot unresponsive for 400 to 500 ms, and the longest wait was 798 ms. Each image was
copied as one buffer of about 70 MB. Such a copy cannot be preempted, so a collection that needs to stop the world waits for
it. That cause was inferred and not traced. Checkpoints are now written 64 KiB at a time, and a snapshot chunk is encoded from
the clone on request, addressed by row number. In the next run those pauses were gone, and the longest wait of the restart was 350 ms.

**A slow install outlived the leader's retention.** The leader dropped the log after an image 2 s after the last chunk
request, and building a large table takes longer. The follower would then need another snapshot. It now sends empty requests until it has
installed the image.

**A list was quadratic.** Once a site's scan took over 400 ms, each page of 4,000 pools started another scan. Listing 100,000
pools took 5 to 13 s at `0bc6e99`, and 32 s with lazy decoding. Pages now share one scan, and it takes 2 s.

## Result

[Another page](earlier-measurements.md#failover-with-large-state) has the figures. `TestLoopIterationsDoNotGrowWithStoredState`
counts the bytes that one iteration allocates with 5,000 pools and 30,000 holds: 10 to 13 MB before, and under 0.4 MB after.

The row table and lazy loading alone, in alternating runs, as median (minimum–maximum):

| | Before | After |
| --- | --- | --- |
| Batches, thousands/s, ten runs | 455 (237–606) | 419 (256–583) |
| Their CPU per decision, µs | 7.8 | 7.9 |
| `onsale-15`, ordinary p99, ms, three runs | 12.5 (9.3–16.3) | 9.7 (6.3–11.0) |

The machine's load varied more than the builds do, so only the CPU figure says much.

## What still grows

- **A kill takes longer to notice.** A large process took 0.4 s to close its sockets, so followers wait for the election timeout.
  That bounds it.
- **Start-up.** A node loads 500,000 pools in 5 to 7 s and 5 million holds in 12 to 15 s, before it listens. Inserts into the expiry
  index were half of that before the replicas loaded in parallel. A bulk load was not tried.
- **Garbage collection.** 5 million holds take about 850 MB per node, and marking them takes 2 to 5 s, concurrently. Packed pages
  would remove that, at the price of a data structure of our own. The waits did not justify it.
- **Catching up.** The longest iteration, 328 ms in one run and at most 120 ms in five others, came right after a follower installed a snapshot
  while it built two other tables on its two threads. The leader retains at most 64 MiB of log during an install.
- **Listing 500,000 pools** takes longer than a site's 2 s timeout, so the list is empty and marked incomplete.
- **Unconfirmed transfers** to an unreachable site are retried per pool, four times a second. Each iteration is bounded, but their
  total CPU time is not. This was not measured.
