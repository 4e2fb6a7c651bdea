# Opening and closing a pool

## Problem

A sale could be opened only by raising a limit from 0. That needs the pool's origin, so with one site down 14 of 30 shows could not open
anywhere, and early buyers got a final `sold_out`. A show that was paused by lowering its limit sold again when a hold expired.

## Options

Only the last was built. [spec/opening.md](../spec/opening.md) has its rules.

| Option | Why not |
| --- | --- |
| The origin, or the id's home, orders the calls | An operator could not stop a site that is cut off from it. |
| One register, in which the last writer wins | A retry at another site gets a new stamp, and undoes a later call. |
| Spread each call alone | A site can have a successful open without the close before it, and then takes that close's retry for a new call. The model's `ack_without_calls` shows this. |
| Keep only the newest calls | A repeat of a forgotten id is no longer a replay. |
| Every shard keeps all calls, 34 bytes each | Chosen. A notice carries them all, so a pool takes 1,000. The limit never blocks the close of an open pool. |

The sale has its own row, because every batch of grants rewrites the pool's. Transfers carry it only until their link is established, since
the broadcast reaches every shard after that. A grant pays one comparison.

It was not enough that rights carry the sale. A shard with no part of a pool can prove `sold_out` from floors alone, for example while a
scheduled pool's limit is still 0. So the origin's floor carries the opening time too.

A `423` is not saved, unlike a `404`. Saving it would let a crowd that polls before the opening write a row per attempt. The price is that a
delayed copy of the request can be granted after the opening, so a caller that gives up must cancel.

## Measured

`escrowd bench workloads/opening-15.json --driver client` on one 32-core machine, alternating with a build in which early attempts do not
count as demand. Each figure is the p99 in ms of the show's first second, over that of ordinary shows in the same second. No run sold early.

| Nodes | Early attempts count | They do not |
| --- | --- | --- |
| 15 | 5.3/4.5, 5.9/4.5, 18.0/15.1, 4.7/3.7 | 5.9/5.0, 5.4/4.2, 16.3/13.6, 6.8/6.0 |
| 100 | 42.5/35.6, 14.5/11.5, 21.2/17.5 | 18.6/14.8, 46.6/45.1, 26.4/22.0 |

The third pair of 15 nodes and all runs of 100 waited for the host's CPU. The guess that counting early attempts would shorten the first
second was not confirmed: the gain is within the noise. A site starts with 12,000 units, 0.3 s of this demand, which outlasts a round trip.
Counting stays, since it is the simpler code and ranks the show on the dashboard. It was not measured on separate small machines, where
the width should matter more.
