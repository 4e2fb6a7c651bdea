# Freeing a deleted pool

## Problem

After 20 million refusals and a `DELETE`, a node still held 866 MB of disk and 350 MiB of memory. Each deleted pool also kept its links
and its leader's state, 4 KB per node. The record log was append-only, and three things relied on that: catch-up copies its bytes,
witnesses identify a history by its length and chained checksum, and the feed's cursors were to be offsets in it.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| One file per pool | Deletion is an unlink, but 13,200 pools need as many buffers and syncs. A cart has no one file, and the feed no order |
| Punch holes | Pools are interleaved at 80 bytes, and a hole is 4 KiB |
| Compaction as a log entry, with new offsets | Every replica must finish before the next entry applies, or keep two logs. Cursors, witness records and lagging followers all need a translation |
| **Gaps** | A run of dropped records becomes 12 bytes: its length, its last checksum, and a checksum of those |

With gaps nothing that another node or a client holds ever changes, so each replica compacts alone and logs nothing. The index keeps
logical offsets, and one seek point per 4 KiB maps them to the file.

An 8-byte gap without its own checksum was rejected: one flipped bit would turn a record into a gap that swallows the rest of the log,
unnoticed. The price is that an isolated 80-byte record frees 85% of its space.

## Crash safety without a manifest

A compacted file is named after the offsets that it covers, and start-up prefers the longest. One rename is the commit.

A compaction starts with a checkpoint and uses only its rows. Using the applied state would be wrong, because a replica can apply a
deletion that its own disk then loses in a power failure, and would restart with a pool that lacks its outcomes.

## Responses must not depend on compaction

The first plan kept `pool_not_found` for a deleted pool's ids until they were compacted. But then one leader can grant such an id again,
and the next, which has not compacted, finds the old grant's release records, and replays a refund that never happened. So a record
reads as absent from the tombstone on, by the same function that compaction uses. Three cases needed more:

- **Releases of formats 1 and 2** name no pool. They count only for a grant that has the flag `PredatesHeaders`.
- **Raises** run on two shards. A late unclaim could erase the id's next grant, and an old decision at the origin could pass for a new one.
  Adjustments are rare, so their records stay.
- **Hand-offs.** A target that has dropped its decision would reject a repeat that it had applied, and a home that had not heard of the
  deletion would free the units again. A second broadcast could delay compaction until every shard has the tombstone. Instead, a shard
  with the tombstone responds to every message with it, which also lets it drop its links at once.

## Digests stay

A witness's record of another history cannot be compared if its length falls inside a gap. The first version then compared only its index, which
would have missed a [lost transfer](bug-lost-transfer.md).

| Option | Result |
| --- | --- |
| Keep the digests of batches that change rows | A fork's length rarely equals the end of one. It still falls inside a gap, as does the end of a batch of refusals |
| Take every length inside a gap for a fork | Batches of disk formats 1 to 5 can end there, so a witness's record from before an upgrade would halt its shard |
| **End every batch with a digest, and keep them all** | A length inside a gap is a fork, unless it precedes the last batch without a digest. Each image states where that one ends |

A digest is not indexed, and no scan returns it: one in 256 starts like a record's header, and would stop the feed. With the gap before it, it keeps
25 bytes per batch for ever. These are one node's record logs, on three real nodes with 36-byte ids and one caller, in one run each:

| Grants in the deleted pool | Written, bytes | Left, bytes | Freed |
| --- | --- | --- | --- |
| 4,000, one per call and so one per batch | 524,193 | 100,523 | 80.8% |
| 30,000, in calls of 30 | 3,579,206 | 75,549 | 97.9% |
| 300,000, in calls of 1,000 | 35,412,013 | 23,036 | 99.93% |

## A disk without room for the copy

The first version wrote until `ENOSPC` and then removed its file. That kept the store intact, but an append in the same instant stops the
node, and all replicas compact together. With a 390 MB log of format 2 on disks that were 55% full, deleting a pool of one grant stopped two
of three nodes, and 130,100 of 175,000 later grants got `503`.

The output now stops before it leaves less free than its own size, or 256 MiB. The same run then had no `503`. A fixed reserve would have
kept a deletion from freeing a nearly full disk. Each failed attempt still writes its part again, every 10 s.

## Disk reads

A call first asks, with `RWF_NOWAIT`, whether its record is cached, and otherwise waits alone for a background read. A new id costs
nothing extra, because that question and the lookup share one probe of the index. Expiries, exports, snapshot chunks and the feed work
the same way. Still on the loop: the saved result of a repeated release or extension, which is usually in the block just read; the records of
hand-offs; a checksum during recovery; and the creation records of an empty replica.

The first simulated page cache missed every second block for ever, even one just written. Two scenario tests failed on that: a mass expiry
on slow disks, and releases that match requests in one iteration. It now misses what was on disk when the file was opened.

## Results

[Another page](earlier-measurements.md#event-feed-and-compaction) has the figures. Each change by itself:

| Change | Gain |
| --- | --- |
| Gaps and index removal, after 4 million attempts | Record logs 314 to 0.5 MB, index 53 to 0.6 MB, resident memory 159 to 84 MB |
| A list of each segment's pools, kept by the first compaction that reads it | A later one reads under 200 of 2,100 records in the unit test. Not timed |
| Returning the Go heap after a compaction | Resident memory 84 to 41 MB, in the one sample that followed it |

Measured against a new node, a deletion freed 88% of the resident memory after 11 million attempts, and 91% after 20 million. The remainder does not depend on the pool:
27 to 31 MB after 4 million or 20 million, and about the same after a second round. A heap profile shows reused buffers of responses, packets, log entries and the WAL,
none above 4 MB. A second collection, to empty each `sync.Pool`, left the same 49 MB resident, and was not kept.

## Sharing a disk with an on-sale

The first version raised the ordinary p99 of `onsale-15` from 3.7–4.6 ms to 12.4–13.1 ms, with 15 nodes compacting on one disk. On a busy machine,
removing the index work, the syncs or the garbage collections changed nothing that showed. Timing each step did: closing a replaced 64 MiB file
took 30 ms, and WAL writes up to 27 ms in the same seconds. The file system was mounted with `discard`. Files are now truncated 1 MiB at a time.

These are the p99s of single seconds during a compaction, one run each. The second before it had 3.9 to 4.6 ms.

| Read and write size, KiB | Pause, in step lengths | p99, ms |
| --- | --- | --- |
| 256 and 256, freeing whole files | 1 | Up to 27 |
| 256 and 256 | 1 | 8.3–9.7 |
| 256 and 256 | 4 | 5.3–7.2 |
| **256 and 256** | **12** | 4.2–4.9 |
| 64 and 64 | 4 | 4.7–6.8 |
| 256 and 64 | 4 | 5.2–8.6 |
| 64 and 256 | 4 | 3.7–5.7 |

Smaller writes did not help, so only the pause changed. It applies while the node writes to its WAL. The price is that a selling node needs over a
minute for more than about 800 MB of affected segments; that is calculated from the idle rate.

The target of 1.2 times the on-sale's p99 is still unverified on an idle host. A repeat on a busy one gave 20.9 and 33.0 ms during a compaction, between controls
of 14.7, 29.4 and 12.9 ms. Its third compaction run was interrupted.

## A full disk

A segment that lacked room for its copy first ended the whole compaction, which repeated its partial output every 10 s and never reached the segments
that would have freed space. Such a segment is now skipped, and the repeats back off.
