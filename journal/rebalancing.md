# Moving rights ahead of demand

## Problem

An unannounced hot show takes its site's share in 0.3 to 1 s, and the farthest site is 150 ms away.
Any buyer who finds the site empty waits for that round trip. At 4,000 attempts a second, one such gap
is 600 buyers: 3% of the show, and so the p99.

## Policies

p99 in ms of attempts that arrive before the sell-out, and in brackets the rebalancing messages per
attempt. `TestOnSaleWaits`, simulated time, one seed, five sites 30 to 150 ms apart.

| Demand | On demand | Prefetch (chosen) |
| --- | --- | --- |
| 4,000/s at one site, 15 shards | 147 (0.32) | 2.5 (0.06) |
| 8,000/s at one site, 100 shards | 189 (0.79) | 2.4 (0.33) |
| 800/s at each site | 4.6 (0.83) | 2.3 (0.52) |
| 3,000, 600, 300, 100 and 20/s | 146 (0.45) | 2.9 (0.42) |
| 300/s at each site, 100 shards | 3.8 (2.41) | 3.5 (5.14) |
| 100/s at each site, 500 seats | 3.7 (1.49) | 74 (2.28) |
| Moves to another site with 30% of the seats left | 213 (0.59) | 113 (0.33) |

"On demand" asks only for what waiting requests lack, like AntidoteDB's bounded counter, but at once
instead of every 100 ms, and it keeps the buyer waiting instead of refusing. A fixed split was not run:
with demand at one site it can sell 20% of the show, and its other answers would be false.

Prefetch loses in two rows. Under thin, even demand it moves units that would have been sold where they
were. In the 500-seat row the p99 is the second-longest of about 170 waits.

## Rules, and why

- **An idle donor keeps nothing.** A first draft let each donor keep a small reserve. The arithmetic
  showed 15 to 30 seats left in other sites at the sell-out, and every buyer of the next 150 ms waiting
  for them. That was dropped before it ran.
- **One shard's rate times the shard count is the site's rate**, since ids hash evenly. The broker thus
  sees an on-sale in its own traffic, without waiting for reports. It trusts its own figure alone only
  from 50 recent attempts. From 6, the noise times 20 shards tripled the messages (14.1 per attempt
  against 5.1) and raised the p99 from 3.5 to 61 ms.
- **A rate follows a start or a stop at once.** A plain exponential average reads 40% of a new rate
  after 150 ms, and stays high for a second after a stop. Dividing by the time that has really passed,
  and capping by the silence since the last event, took the moving hot spot from 275 to 107 ms. The
  window is at least 100 ms, so that one batch does not read as an on-sale.
- **Donors are drained evenly, and only 1.5 s ahead.** The baseline asked each of four donors for half
  of a 3 s target, and so took 6 s of demand. Every other site was empty long before the sell-out, and
  could not have sold during a cut.
- **A drained site asks for units back** 3 s after its last gift, for the same reason.
- **Refills shrink.** A shard is topped up to the broker's stock divided by the shard count.

The moving hot spot still costs one round trip. A site that sold nothing has given everything, and
keeping a reserve there is the first rule's mistake.

## Small pools

A pool too small to give each shard 20 units stays with its five brokers, and only shards that have
received units are recalled from or asked for a floor. Rounding each site's part down left every pool of
under 5 units at its origin. Spreading the remainders took the median wait for such pools from 89 to
10 ms on `small-pools` (one run each, on a busy machine). Their p99 stays at one inter-site round trip:
with fewer units than buyers' sites, some buyer is always far from the last one.

## The endgame

A demand is a standing order, not a request: a peer that has nothing keeps it, and serves it when units
appear. It is repeated early only when the need has doubled, so messages grow with the logarithm of the
waiting buyers.

Two sites that each hold 3 units and need 4 must not swap them for ever. Giving to the *oldest*
satisfiable waiter needs the total of reachable units, which nobody knows at one instant. A fixed order
needs no knowledge: partial holdings flow to the first site, which passes on only what completes a
request. A pool is finite, so the order cannot starve anyone: they get units or a true refusal.

A request for more than a broker starts with first waits for a bound. Otherwise one request for a
million seats would pull a whole show into one site before being refused.

## A broker's packets

On one-core machines a packet cost about 0.12 ms of the core, and brokers of sold-out shows received
2,700 to 3,500 a second and saturated. The simulator reproduced it with 40 shards per site and 340
buyers a second at each: the busiest broker peaked at 9,500 packets a second. Four changes together
brought the peak to 3,700, and the steady state from about 1,050 to 730. They were not measured apart.

- A bound is pushed at once only to shards with a waiting request. The others get it every 3 ms times
  the number of holders.
- A bound too high to refuse anyone is not sent at all, so its holders are also spared the barriers.
- A recall is never withdrawn, and is repeated early only to a shard that has just given something.
- Nothing is prefetched while the bound is under 64.

## Ids that concentrate on a few shards

Once clients chose their shards, a site's demand could sit on one shard and jump to another. The simulator ran sales
to their sell-out on five sites of 20 shards, with each client moving among four shards. Each cell is the p99 in ms before the
sell-out over three seeds, and in brackets the rebalancing messages per attempt.

| Demand | Ids | Before | Sum | Sum, refill | Sum, recall (chosen) | All three |
| --- | --- | --- | --- | --- | --- | --- |
| 8,000/s at one site | Hashed | 2.4 (0.19) | 2.4 (0.19) | 2.4 (0.18) | 2.4 (0.19) | 2.4 (0.18) |
| | One shard | 5.0 (0.23) | 5.0 (0.24) | 4.7 (0.20) | 3.5 (0.17) | 2.7 (0.12) |
| | 1 client, moving every 300 ms | 5.1 (0.25) | 5.1 (0.27) | 7.1 (0.34) | 3.5 (0.20) | 2.8 (0.17) |
| | 3 clients, every 100 ms | 5.2 (0.32) | 5.3 (0.35) | 5.9 (0.39) | 3.0 (0.20) | 2.9 (0.20) |
| | 40 clients | 2.6 (0.21) | 2.6 (0.21) | 2.5 (0.19) | 2.6 (0.21) | 2.5 (0.20) |
| 300/s at each site | Hashed | 4.2 (3.78) | 3.4 (2.16) | 3.5 (2.47) | 3.4 (2.29) | 3.6 (2.70) |
| | One shard | 8.2 (5.44) | 7.1 (5.04) | 9.8 (4.57) | 3.5 (2.21) | 2.2 (1.31) |
| | The broker | 46 (2.87) | 18 (3.03) | 18 (3.03) | 2.2 (0.82) | 2.2 (0.82) |
| | 1 client | 83 (3.35) | 60 (3.49) | 67 (2.69) | 3.8 (2.97) | 3.3 (2.11) |
| | 3 clients | 35 (3.99) | 5.1 (3.98) | 5.3 (3.83) | 3.5 (3.19) | 3.5 (3.17) |
| | 40 clients | 3.6 (3.69) | 3.4 (2.45) | 3.5 (3.03) | 3.5 (2.41) | 3.5 (3.05) |
| 3,000, 600, 300, 100 and 20/s | Hashed | 83 (1.81) | 8.6 (1.84) | 26 (1.93) | 11 (1.84) | 23 (1.89) |
| | 1 client | 183 (1.18) | 79 (1.22) | 107 (1.20) | 158 (1.12) | 168 (0.91) |
| | 40 clients | 55 (1.89) | 53 (1.99) | 19 (1.86) | 42 (1.97) | 17 (2.01) |
| 13,333/s at one site, 40 shards each | Hashed | 2.4 (0.30) | | | 2.4 (0.31) | 2.4 (0.31) |
| | One shard | 4.9 (0.26) | | | 4.4 (0.20) | 2.7 (0.18) |
| | 40 clients | 4.0 (0.38) | | | 3.1 (0.33) | 3.6 (0.37) |

- **Sum.** A site's rate is the sum of the reported rates, which replaces the extrapolation above. That overstated one busy
  shard up to twentyfold. Losing it was expected to delay the reaction to an opening with hashed ids, and did not.
- **Refill.** A shard's refill is proportional to its share of the rate. This was the first guess, since a lone busy shard
  gets only a twentieth of the broker's units at a time. Without the recall it made moving ids worse.
- **Recall.** Half of a site's units start at its shards, and a broker took them back for its own site only once requests waited.
  It now does so when a shard with over twice the mean rate has under 0.25 s left, the broker's units included.

With the recall, proportional refills gain up to 1.7 ms for a single client, and cost up to a quarter more messages for 40.
Dozens of clients are the usual case, so they were removed; commit `5aa8ee0` has them. Under uneven demand, 1 to 3% of
attempts still wait over 10 ms. Those rows vary from 4 to 195 ms between seeds, and do not rank the policies.
