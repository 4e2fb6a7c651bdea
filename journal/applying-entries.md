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
| Repeated puts of a row are coalesced. **Removed**, see below | 5.0 | 4% |

Every use of the index waits for that goroutine, so results stay deterministic. A leader's lookups keep its queue short, so it still inserts on the loop.

**On the quiet machine, batches only returned to the previous release's rate.** Thousands a second, alternating, of 3 s each:

| `ac715e8` | All of the above | Without the goroutine | Without coalescing |
| --- | --- | --- | --- |
| 460, 445, 487 | 466, 429, 519 | 439, 485 | 496, 445 |

**Wrong guess: the loop's share of a profile predicts the rate.** The first table started from a tree whose new features had made a decision dearer: in one pair of profiles, `ac715e8` takes 4.7 µs on the
loop and 7.0 in all, and this tree 4.3 and 7.5. The goroutine moves 0.7 µs off the loop, and saves no CPU, so a one-core node gains nothing from it. The cache of
repeated puts missed the processor's cache as often as the tree had. It is in the commit "Decide comparisons of holds inline", and was then removed.

A second series had 459, 523 and 413 for `ac715e8`, and 484, 473 and 443 for the final tree. Ending an iteration after 700 requests, so that acknowledgements wait less, gave 489, 506 and 445;
after 1,500 it gave 499, 456 and 462. That is within the noise, and was not kept.

**The roofline.** At 4.3 µs on three loops, the limit is 700,000 a second, which is 11 times Valkey's 64,000. Closed-loop callers leave the loops partly idle. The target of 12 times therefore needs
more than one loop per node, or followers that apply entries off it.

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
millisecond, and because the cache of repeated puts delayed theirs until they were cold.

Rows of earlier formats keep their keys. **Cost:** 7 bytes per key, and an extension deletes a row besides adding one. An id that is reused after its pool's deletion can
have two rows until the first is due.

An expiry also read its record twice, in the probe of the page cache and then for its value, which was 10% of the CPU. The store now keeps the last 64 ranges that it
probed, 256 KiB per shard that it leads. Expiries follow the log, so most need no system call.

| CPU of a hold that expires; over that of a grant, with `GOMAXPROCS=1` | `ac715e8` | With the new key and the ranges |
| --- | --- | --- |
| Quiet machine, µs | 42.8, 38.4, 40.9; 4.7, 3.7, 4.3 | 33.8, 38.0, 32.8; 3.3, 3.9, 4.1 |
| *Busy*, three alternating runs | 38.6, 40.9, 39.6; 4.0, 4.7, 4.9 | 29.8, 31.6, 28.4; 3.4, 3.3, 2.9 |

The target of 2.5 is missed. A hold that expires is two records, a row that is added and removed, and an expiry entry on each replica, against one record. **Not built:** serving the expiry queue from
the ordered rows, which would remove the expiry index and 7% more.

## Loading rows

A snapshot or a checkpoint built its table by `Put`, whose inserts into the expiry index were in random order: 1.6 s for 500,000 holds (*busy*). `rowtable.Load` appends the
rows, and then sorts and appends each index.

| Outage of shards whose only follower lacks 1.5 million holds, s | `ac715e8` | Now |
| --- | --- | --- |
| Quiet machine | 2.84, 3.15, 2.52 | 2.59, 2.60, 2.19 |
| *Busy*, three alternating runs | 5.7, 6.7, 5.5 | 4.0, 4.4, 4.2 |

That gain was not split among the changes. The 12 s that prompted this work were on a slower machine.

## Rebuilding an empty node

On the quiet machine, `ac715e8` copied 140, 136 and 124 MB/s, and this tree 228, 191 and 185, including the node's start. **Wrong guess: the pauses between chunks are the limit.** Without them
it was 226, 207 and 208, so they stay. Each shard has one chunk in flight, which the follower verifies and indexes on its loop before it asks for the next. That this is the limit is
inferred, and a window of chunks was not tried. The target is 270 MB/s, five times the 54 that two-core nodes had on a slower machine.
