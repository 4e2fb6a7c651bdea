# Releases into a sold-out pool

The per-shard floors, barriers and market of this entry were later replaced: see [count-reports.md](count-reports.md) and
[instant-leases.md](instant-leases.md).

## Problem

A published release raises the bound everywhere. Every buyer who could fit must then wait until the
units are sold again, which takes at least an inter-site round trip. With steady releases some
publication is always in progress, so every refusal is slow.

The baseline matched a release with buyers of its own shard, and published it after 150 ms. That met
the targets on `onsale-15`, where releases and demand are at the same three shards. The first run of
`remote-releases` (releases in one site, demand in another) gave refusals a p99 of 545 ms. Arithmetic
then showed the same for any show that sells out under thinly spread demand: on 200 nodes a shard sees
8 buyers a second, and almost never one of the right size in 150 ms.

## Options

p99 in ms of refusals from 1 s after the sell-out, and in brackets of releases. `TestOnSaleWaits`,
simulated time, one seed, five sites 30 to 150 ms apart, a tenth of the grants released.

| Demand | Always publish | Match at the own shard | Also hand off (chosen) |
| --- | --- | --- | --- |
| 4,000/s at one site, 15 shards | 10.7 (5) | 2.5 (21) | 2.5 (21) |
| 8,000/s at one site, 100 shards | 38.7 (4) | 2.4 (64) | 2.6 (67) |
| 800/s at each site | 422 (351) | 123 (152) | 2.6 (92) |
| 3,000, 600, 300, 100 and 20/s | 388 (319) | 181 (171) | 2.5 (127) |
| 300/s at each site, 100 shards | 413 (374) | 395 (308) | 2.6 (211) |
| 100/s at each site, 500 seats | 239 (143) | 205 (143) | 2.6 (150) |
| Moves to another site after the sell-out | 469 (347) | 453 (324) | 94 (678) |

In the last row, the 94 ms is the new site's first proof. The price of handoffs is also there: a
release searches for up to 0.7 s at the site that the demand has just left. The third row shows how
little it takes: 16 publications in 968 releases were enough to ruin the p99.

## Why the count stays behind

To hide a release from the bound, one log entry must hold both it and a grant, so the release has to
go to the buyer's shard. The hard part is the floors. The seller's count should fall and the buyer's
rise, but a holder that saw the rise first would overcount, and one that saw the fall first would stall.

- *Report both counts and the cumulative amounts lent, and correct the sum at the holder.* The
  correction is valid only if no shard is missing, which would have made "complete" a safety property.
- *Let a release take effect one unit at a time.* It still needs the count to move, and the history is
  no longer linearizable: after two of six units are resold, a refusal for two would be false.
- *Never move the count.* The buyer's shard applies the release to its own count, and the grant brings
  that back to where it was. No lease changes at all. This was chosen: `spec/handoff.md`.

It has two costs. A release that was handed off just before a cut is undecided until the heal. And a
shard that has resold many units can have more grants than count, so that a mass refund sends its last
releases to the lender or the origin.

## Finding the buyer

Broadcasting the sizes on offer to a site's 40 shards was estimated at 2,700 messages a second per
pool. Instead the broker sets one flag in the leases that it renews anyway, and shards bid with up to
1,000 of their refusals a second in all. A bid delays a refusal by one round trip inside the site. A
site with at least 150 buyers a second per shard needs no bids: the release goes to any of its shards.

## Wrong guesses

- The demand hint first counted only proven refusals. One publication then hid the demand, so offers
  were declined, which caused more publications: 102 of 319 releases, and a p99 of 372 ms. Counting
  every request that finds no units broke the loop.
- Rates decayed with a 500 ms time constant, so a site looked busy for a second after its demand had
  moved, and 49 releases were published. A rate is now capped by the silence since its last event.
- Shards that had never held rights of a pool neither bid nor accepted a handoff, to keep small pools
  sparse. One such shard in four rejected enough releases to keep the median refusal at 39 ms. They
  accept now, and it is 2.4 ms.
- Keeping smaller buyers waiting so that they add up to a release seemed free. About 0.7% of refusals
  would be held and then lose to an exact match, so it starts only after 120 ms.

## Publications must not starve refusals

Where no site has enough buyers (20 to 60 a second, see `journal/sold-out-cost.md`), releases are still
published, and the bound may never reach 0.

- *Holders postpone accepting a lowering.* Two sites postpone at different times, and neither sees an
  exact bound.
- *Publications start on a wall-clock grid.* Works only while clocks agree.
- *A buyer who has waited 250 ms says so, and shards pause publications* for at most 1.5 s. It
  needs no clock and no coordinator, and is only a hint. This was built.

The same hint closed a gap that showed in 2 of 9 timed runs with a crash or a pause: refusals had a p99
of 0.9 s. A new leader has no demand figures yet, so it published a release at once. The publication
had to wait 1.5 s for the old term's leases, while the live holders had already raised their bounds. A
shard now postpones publications while it waits out an earlier term, or while any holder above it has
been superseded or is suspected.
