# Applying entries: the index, the rows and the holds

Figures marked *busy* are single runs on six cores of a machine with a load average of 60 to 140. They rank changes, and no more.

## Problem

With batches, each node's event loop is the limit, and took 63% of the nodes' CPU. A hold that expires cost 4.4 times a grant, and 39% of that was B-trees.
Nearly all of it was cache misses, which also miss the TLB in a virtual machine.

## Batches

The loop's CPU per decision, over three nodes, from `perf record` (*busy*). Each row includes those above it.

| Change | Loop, µs | What it removed, as a share of the loop before |
| --- | --- | --- |
| None | 6.6 | |
| A goroutine inserts each 4,096 queued index entries; an id and its refusal marker have adjacent hashes; a flat table indexes each uncommitted batch | 5.0 | Followers' inserts, 12%; the second miss of a lookup; `map` lookups, 6% |
| One probe of the index serves both keys | 5.3 | A hash and a probe, under 3%, which the noise hid |
| Repeated puts of a row are coalesced | 5.0 | 4% |

Every use of the index waits for that goroutine, so results stay deterministic. A leader's lookups keep its queue short, so it still inserts on the loop.

What remains is flat: the lookup's one miss has 6% of the loop, the leader's inserts 8%, and copies of the entry 9% in nine places.

## Holds

A hold's row was keyed by its id, so each replica descended a cold tree twice. `Table.Put` and `Delete` as a share of the nodes' CPU (*busy*), and one put and delete
among a million rows (two runs):

| Order of the rows | Share | Random ids, µs | Ascending ids, µs |
| --- | --- | --- | --- |
| By id | 31% | 6.0, 6.2 | 2.7, 3.0 |
| By an inline hash of the id, in nodes of 31 rows | 26 to 28% | 5.6, 5.8 | 5.7, 6.1 |
| The same, in nodes of 63; of 15 | | 5.5, 4.9; 7.4, 8.0 | 5.1, 4.7; 7.1, 8.5 |
| By deadline, then id | 24% | | |
| **By deadline, then a hash, both in the inline first 8 bytes** | 19% | | |

**Wrong guess: the misses are those of the keys' strings.** An inline hash moved them into the nodes, and halved the speed for a shop's ascending order numbers.
It is in the commit "Compare rows by an inline sort key". Only locality helped. The first key with a deadline gained little, because all holds of one loop iteration share a
millisecond, and because the cache of repeated puts delayed theirs until they were cold. That cache now admits a key at its second put.

Rows of earlier formats keep their keys. **Cost:** 7 bytes per key, and an extension deletes a row besides adding one. An id that is reused after its pool's deletion can
have two rows until the first is due.

An expiry also read its record twice, in the probe of the page cache and then for its value, which was 10% of the CPU. The store now keeps the last 64 ranges that it
probed, 256 KiB per shard that it leads. Expiries follow the log, so most need no system call.

A hold that expires is two records, a row that is added and removed, and an expiry entry on each replica, against one record. **Not built:** serving the expiry queue from
the ordered rows, which would remove the expiry index and 7% more.

## Loading rows

A snapshot or a checkpoint built its table by `Put`, whose inserts into the expiry index were in random order: 1.6 s for 500,000 holds (*busy*). `rowtable.Load` appends the
rows, and then sorts and appends each index.
