# Restarts while a pool is sold out

The per-shard floors, barriers and market of this entry were later replaced: see [count-reports.md](count-reports.md) and
[instant-leases.md](instant-leases.md).

## Problem

A [promise check](promise-check.md) killed and started one node of a site every 2.2 s, while pools of 17 to 100 units stayed at their
limit. No answer was wrong. But in all three sites, buyers of those pools waited up to 6.4 s and releases 10.9 s, against a
documented "about 2 s". One restart alone blocked releases for 2.8 s.

A trace in the simulator showed why.

1. A restart changes the shard's leader twice: at the failover, and 1.1 s later when the shard returns to its node.
2. After each change, the broker waited 1.5 s for the old leader's bound to lapse. That stopped the publications of every shard in
   every site, whichever node had failed.
3. A release that had waited 1.5 s was published anyway. It could not finish either, and buyers who fitted it could no longer be refused.

## Design

| Rule | Kind |
| --- | --- |
| **A.** A new leader ends its predecessor's bound, which a deposed leader cannot use without a commit | [Safety](../spec/sold-out.md): grantor rule 5 |
| **B.** If the broker was the only holder of the old leader's floors, the new leader inherits it, and need not wait | Safety: the sole holder, saved with the pool's row |
| **C.** A shard returns to its node only 1 s after the leases that block publications have ended | Hint |
| **D.** A publication is forced only after a pause of 3 s without a break, or after two withdrawals | Hint |

A deposed *broker* still costs 1.5 s, because its leases live on at other shards. So does any leader whose broker has had no buyer since the
change, and therefore does not subscribe.

## Options

Three sites of three nodes, 80 ms apart, in the simulator. A pool of 100 units has 38 buyers a second, and every grant is released or
expires within about 3 s. A killed node starts again after 0.1 or 0.5 s. Figures are milliseconds over 48 seeds of 26 s.
The last column is from `TestSeeds`: how many of 1,500 seeds have a release that starts 2 s after the heal or later and waits over 2 s.

| A restart every 2.2 s | Buyers: p99, max | Releases: p99, max | Every 6 s: release p90, max | Slow seeds |
| --- | --- | --- | --- | --- |
| Before | 1,448, 4,549 | 3,023, 5,559 | 694, 3,170 | |
| A | 622, 1,536 | 2,143, 4,467 | 255, 3,095 | |
| The return waits a fixed 3 s | 914, 3,651 | 2,281, 5,093 | 671, 1,872 | |
| Both | 506, 1,084 | 1,492, 4,016 | 294, 1,909 | |
| Both, and a new leader hands releases to the origin | 508, 888 | 1,429, 2,024 | 245, 1,836 | |
| The same, and its wait starts at the last entry that it received (0d3f43f) | 495, 977 | 1,445, 1,856 | 256, 1,765 | |
| Both, and it hands releases to its broker (a1b2ffc) | 489, 850 | 1,442, 3,173 | 245, 1,855 | 18, and one **fails** |
| A, C, D | 512, 1,112 | 1,490, 2,683 | 275, 1,855 | 19 |
| The same, and a broker's return also waits for its shards' new leaders | 512, 1,112 | 1,483, 2,683 | 275, 1,855 | 18 |
| The same, and returns fall on a wall-clock grid (03cf04f) | 504, 1,112 | 1,490, 2,625 | 274, 1,921 | 8 |
| A, B, C, D and the grid | 521, 1,192 | 1,441, 1,938 | 246, 1,815 | 7 |
| **A, B, C, D** (chosen) | 516, 859 | 1,412, 2,149 | 236, 1,769 | 2 |
| *No restarts, 32 seeds* | 411, 611 | 301, 510 | 172, 510 | |

## Wrong guesses

- **The election timeout was taken for the excess**, since a new leader adds 1.5 s to it. Starting that wait earlier is safe, but alone it changed
  nothing, and with the rest it gains at most 0.2 s. The trace should have come first.
- A first ended the old bound when the new leader subscribed. A shard with one buyer a second may not subscribe for the whole 1.5 s, and
  releases still took 2.6 s. The new leader now answers the barrier that is meant for its predecessor.
- **A handoff seemed free, because it changes no safety rule.** It passed the promise check. But a handoff never times out, and a model-labelled
  review found three ways in which a restart could then lock an id until a broker or a link came back.
- **A fixed delay only moved the problem.** After a heal, the returns of several brokers followed each other, and a buyer timed out in seed 1719.
- Three rounds of hints then tried to keep the changes of leader apart. A shard and a remote broker never hear of each other's, and a rolling restart
  of real processes still delayed an expiry by over 2 s and a release by 4.1 s. B removed the cause, and two of the hints with it.

## Result

The longest waits on sold-out pools with real processes, in seconds, as the range of two runs.

| Scenario | Buyers: before | After | Other requests: before | After |
| --- | --- | --- | --- | --- |
| Single restarts | 1.2–1.7 | 0.7 | 2.6–2.8 | 1.5–1.7 |
| A restart every 2.2 s | 3.4–4.1 | 0.7–1.4 | 6.4–6.7 | 1.7–1.8 |
| The same, with damaged files | 4.6–6.4 | 0.7–2.0 | 7.3–7.7 | 2.3–2.5 |
| The same, with wiped or old disks | 4.2–5.0 | 0.8–1.0 | 7.6–9.3 | 1.8 |
| Graceful rolling restarts | 2.5–2.6 | 0.6–0.7 | 3.2–3.6 | 1.7 |

## Costs

- C moves a return to about 2.5 s after a heal, where it blocks releases for 1.5 s. Without any delay, a1b2ffc had no slow seed, because its long
  waits started in the first 2 s.
- D favours buyers on very slow links. At a round trip of 450 ms, the longest buyer's wait falls from 4.0 to 1.7 s, and the longest release
  rises from 2.4 to 5.4 s. At 900 ms the figures are 13.2 to 2.7 s and 3.4 to 7.4 s. At 80 ms they differ by at most 0.1 s.

Two brokers of one pool that fail within 1.5 s of each other still add up. No test fails without the limit of two withdrawals.

**Not built:** a broker that passes its list of holders to its successor at a graceful hand-over. That would make C unnecessary, but it needs a new
version of the peer protocol, and does not help after a crash.
