# Matching releases without a market

## Problem

A release into a sold-out pool is free if a request takes its units in the same log entry. Otherwise an invalidation stops every site's
refusals for about a round trip. The market found such requests with offers and bids: seven kinds of message, five timers, and a search of
up to 0.7 s, so the releases' p99 was 0.4 to 1.2 s. Its bids also went to the wrong shards once ids followed a pool's rights.

## Design

| Part | Idea |
| --- | --- |
| Instant leases | A quiet member asks its broker for each refusal. The question is a bid: it lists the sums of the member's waiting requests, and the response says so if a release that fits is on its way. |
| The broker chooses who holds a lease | It grants instant leases until it sees 400 requests a second, plus twice its releases. That bounds its load at any site size. |
| A time budget | A release has 310 ms, less the measured round trip of its invalidation. If 40 spare requests are expected within it, and its size has been requested, it may search for twice as long. |
| Partial invalidation | Smaller requests wait for the release, so only the rest is invalidated. An invalidation of one unit delays only requests for one. |
| Slowest holders first | The broker's own site keeps refusing and matching until the other sites have acknowledged. |
| Busier sites | Lease requests carry each site's spare rate. A release moves there if that at least doubles its chances. |

## Result

Simulated time, one seed, 40 brokers per site. The simulator does not charge for CPU. Both sides have the same ids, so the gain of
[pool affinity](pool-affinity.md) is not included. Before → after; waits are p99 in ms.

    go test ./internal/testing/sim -run '^$' -v -timeout 0 -benchtime 1x -bench Workloads

| Workload | Ids | Messages per response | Packets | Late refusals | Releases |
| --- | --- | --- | --- | --- | --- |
| `bulk-cancel-200` | By pool | 0.41 → 0.27 | 4.13 → 4.11 | 5 → 5 | 974 → 246 |
| `bulk-cancel-200` | Hashed | 1.58 → 0.81 | 6.04 → 5.42 | 12 → 5 | 1202 → 303 |
| `checkout-holds` | By pool | 0.02 → 0.00 | 1.43 → 1.42 | 6 → 6 | 13 → 14 |
| `checkout-holds` | Hashed | 0.02 → 0.00 | 1.44 → 1.43 | 6 → 5 | 13 → 14 |
| `moving-hot-spot` | By pool | 0.10 → 0.05 | 1.82 → 1.78 | 6 → 6 | 609 → 136 |
| `moving-hot-spot` | Hashed | 0.08 → 0.05 | 1.80 → 1.78 | 6 → 6 | 641 → 135 |
| `onsale-200` | By pool | 0.11 → 0.03 | 3.60 → 3.48 | 5 → 5 | 22 → 21 |
| `onsale-200` | Hashed | 0.10 → 0.03 | 3.92 → 3.81 | 6 → 6 | 34 → 35 |
| `resale-churn` | By pool | 0.28 → 0.26 | 1.74 → 1.76 | 6 → 21 | 315 → 221 |
| `resale-churn` | Hashed | 1.79 → 2.30 | 3.18 → 3.41 | 40 → 111 | 520 → 275 |
| `sold-out-200` | By pool | 2.39 → 1.58 | 6.36 → 5.79 | 102 → 39 | 378 → 316 |
| `sold-out-200` | Hashed | 18.49 → 5.50 | 17.68 → 11.72 | 124 → 98 | 901 → 325 |
| `tiers-200` | By pool | 0.82 → 0.50 | 5.04 → 4.85 | 189 → 160 | 92 → 86 |
| `tiers-200` | Hashed | 2.59 → 1.72 | 8.24 → 7.63 | 210 → 250 | 147 → 81 |

These runs predate the rules for thin pools below. `TestOnSaleWaits` passed on 40 of 40 random sequences.

## Each part alone

On the final design with one part removed:

| Removed | Workload | Late refusals | Releases | Messages |
| --- | --- | --- | --- | --- |
| Nothing | `sold-out-200` | 35 | 315 | 1.63 |
| Partial invalidation | The same | 76 | 316 | 1.69 |
| The search: invalidate at once | The same | 88 | 156 | 1.98 |
| Nothing | `resale-churn`, hashed ids | 109 | 275 | 2.32 |
| Instant leases | The same | 173 | 246 | 1.94 |
| Redirects to members during an invalidation | The same | 123 | 283 | 2.28 |

Refills in proportion to a member's rate, instead of one part per shard of the site, were measured on a hot show alone with 6 ms disks. On
200 shards per site, in four runs, they took its p99 from 39–40 to 28–36 ms, and its messages from 0.32–0.37 to 0.15–0.22.

A thin pool keeps a quarter of each site's units at its second shard, so that it sells while its broker is slow. Brokers then traded single units
with each other while that quarter lay idle. 200 pools of 560 units at 600 attempts a second, each rule added to the one before:

| Rule | Messages | Grant p99 | With hashed ids |
| --- | --- | --- | --- |
| None | 2.87 | 63 | 3.53; 71 |
| A broker recalls its idle members' units before it asks other sites | 1.14 | 34 | 3.43; 67 |
| No transfer below the square root of both sides' units | 1.00 | 33 | 3.21; 66 |
| A site with a few recent requests does not count as idle | 0.97 | 33 | 3.10; 35 |

## What is left

**Hashed ids on `resale-churn` still have slower late refusals than before**: 84 ms against 40, and 93 against 88 for all refusals. There releases arrive almost as fast as requests. With ids that follow the
pool, the broker combines any releases with any requests. With hashed ids, only an exact sum at one member matches. The market had the same
limit, and hid it by searching for 0.7 s. None of these moved the p99 by more than 10%: combining earlier, searching longer at lower rates, fewer
moves between sites, fewer leases, an earlier pause in invalidations, unpaced pushes. The likely cure is to hand the *request* to the broker,
which needs a second kind of handoff.

## Wrong guesses

- **A fixed rate per member chose between instant and timed leases** in the prototype: 50 a second on 200 nodes, and 10 on 1,000. Just above it the
  broker sees too few requests, and just below it too many.
- **The budget first always reserved an invalidation.** That left 10 ms at a site 150 ms away, so `remote-releases` invalidated everything,
  and refusals had a p99 of 798 ms.
- **Rates were first reported only for an exhausted pool.** Invalidations then made the pool look unexhausted, which caused more of them.
- **Sites first reported all their requests, not the spare ones.** The busiest site then got more releases than it had requests.
- **A member first searched only above 150 requests a second.** On 200 shards with hashed ids each had 67, so all releases went to one broker, and late refusals
  took 213 ms instead of 12. A member now searches whenever it holds a lease, since the broker then sees none of its requests.
- **The longer search first depended on the time left.** A release that missed its member once was then invalidated early, which failed
  `TestOnSaleWaits` on 1 of 12 random sequences.
- **The broker first withheld its response instead of naming the release**, so only releases from its own site could go to a member. Other sites
  still sent theirs, which then matched only the broker's own fortieth of the requests. No given workload showed it. With hashed ids on 40 shards per
  site, the fix took late refusals on `remote-releases` from 631 to 7 ms (the market: 534), and on `resale-churn` from 114 to 84.
- **A quiet member asked for refills that its broker never sent**, and repeated each. Without those, hashed ids on a twentieth of the tiers need 3.4
  messages instead of 4.8 on 1,000 nodes, and 1.15 instead of 1.68 on 200.
