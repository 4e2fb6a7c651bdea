# Restarts while a pool is sold out

## Problem

A [promise check](promise-check.md) killed and started one node of a site every 2.2 s, while pools of 17 to 100 units stayed at their
limit. No answer was wrong. But in all three sites, buyers of those pools waited up to 6.4 s and releases 9.3 s, against a
documented "about 2 s". One restart alone held releases for 2.8 s.

A trace in the simulator showed why.

1. A restart changes the shard's leader twice: at the failover, and 1.1 s later when the shard returns to its node.
2. After each change, the broker waited 1.5 s for the old leader's bound to lapse. That stopped the publications of every shard in
   every site, whichever node had failed.
3. A release that had waited 1.5 s was published anyway. It could not finish either, and buyers who fitted it could no longer be refused.

## Options

Three sites of three nodes, 80 ms apart, in the simulator. A pool of 100 units has 38 buyers a second, and every grant is released or
expires within about 3 s. A killed node starts again after 0.1 or 0.5 s. Figures are milliseconds over 48 seeds of 26 s.

| A restart every 2.2 s | Buyers: p99, max | Releases: p99, max | Every 6 s: release p90, max |
| --- | --- | --- | --- |
| Before | 1,448, 4,549 | 3,023, 5,559 | 694, 3,170 |
| A: a new leader ends its predecessor's bound | 622, 1,536 | 2,143, 4,467 | 255, 3,095 |
| B: it keeps the shard for 3 s | 914, 3,651 | 2,281, 5,093 | 671, 1,872 |
| A and B | 506, 1,084 | 1,492, 4,016 | 294, 1,909 |
| **A, B, and it publishes through its broker** (chosen) | 489, 850 | 1,442, 3,173 | 245, 1,855 |
| A, B, and it publishes through the origin | 508, 888 | 1,429, 2,024 | 245, 1,836 |
| The same, and its wait starts at the last entry that it received | 495, 977 | 1,445, 1,856 | 256, 1,765 |
| The same, and a release is postponed for up to 3 s | 499, 1,050 | 1,422, 1,863 | 255, 1,767 |
| *No restarts, 32 seeds* | 411, 611 | 301, 510 | 172, 510 |

- **A** is the only change to a safety rule: grantor rule 5 of [the specification](../spec/sold-out.md). A deposed leader can only refuse
  with its bound, and cannot commit the refusal. A deposed *broker* is different, because its leases live on at other shards.
  So a broker's failover still costs 1.5 s.
- **B** first applied to every leader, and broke the tests of the 1 s return. A node that leads two shards is a cost, so B now applies only if
  the shard has outstanding leases.
- The origin can always take a release, and the broker only within its own count. But the origin is usually in another site, and a handoff
  across a cut that nobody has noticed yet waits for the heal.

## Wrong guesses

- **The election timeout was taken for the excess**, since a new leader adds 1.5 s to it. Commit 0d3f43f starts that wait at the last entry
  from the old leader, which is safe. Alone it changed nothing, and with the rest it gains at most 0.2 s, so it was reverted.
  The trace should have come first.
- A first ended the old bound when the new leader subscribed. A shard with one buyer a second may not subscribe for the whole 1.5 s, and
  releases still took 2.6 s. The new leader now answers the barrier that is meant for its predecessor.

## Result

The longest waits on sold-out pools with real processes, in seconds. "Before" is the range of two runs, and "after" is one run.

| Scenario | Buyers: before | After | Other requests: before | After |
| --- | --- | --- | --- | --- |
| Single restarts | 1.2–1.7 | 0.7 | 2.6–2.8 | 1.6 |
| A restart every 2.2 s | 3.4–4.1 | 1.7 | 6.4–6.7 | 1.8 |
| The same, with damaged files | 4.6–6.4 | 1.3 | 7.3–7.7 | 3.0 |
| The same, with wiped or old disks | 4.2–5.0 | 1.3 | 7.6–9.3 | 1.7 |
| Graceful rolling restarts | 2.5–2.6 | 1.1 | 3.2–3.6 | 1.7 |

**Not built:** a broker that revokes its leases before a graceful hand-over. It would need a new message, and would not help after a crash.
