# Fewer messages and waits in small pools

**None of these rules is in the product.** They were not finished before the release's tuning ended. The commit "Prefetch small pools by stealing, renew quiet leases late, and reserve a cart's seats"
(`d663a91c`, on a side branch) has the six marked *kept*, with four tests. It [fails two long tests](#what-is-unfinished).

## Problem

In [the record on-sale](record-on-sale.md), a response costs about 3 rebalancing messages, about 1% of the ordinary attempts wait for another site, and a hot show sells 58% of its add-ons.

## Method

All figures are simulated, from one run with seed 1, against the policy of `1c12b4f3`. Waits are in ms, and *slow* means over 25 ms. Differences of a few percent in a p99 are noise.
The four workloads are reductions of `record-burst` and `record-30m` that run in about 20 s. They are not in the repository. Unless stated, they have three shards per site and ids that name a pool.

| Name | Content |
| --- | --- |
| Show | One whole show at 1,100 attempts/s |
| Burst | 100 shows, each with one section of 250, 150 and 67 seats and an add-on, at about the burst's rate per seat |
| Slow | 20 such shows for 180 s with holds of 60 s, at five times the rate per seat of the 30-minute run |
| Hot | The first 150 ms of one hot show, on 10 shards per site |

## Where the messages go

| Between sites, per response | Show | Burst | Slow |
| --- | --- | --- | --- |
| Lease requests and leases | 0.53 | 1.70 | 4.70 |
| Invalidations and acknowledgements | 0.22 | 0.38 | 0.28 |
| Demands for waiting requests, and withdrawals | 0.33 | 0.52 | 1.65 |
| Prefetch demands | 0.29 | 0.21 | 0.33 |
| Transfers and replies | 0.48 | 0.52 | 0.62 |
| Placement | 0.17 | 0.18 | 0.25 |
| All, with those inside sites | 2.43 | 3.51 | 7.83 |

Most are the price of a proof. A refusal without leases costs four demands, four lease requests and four leases. A site with a request a second renews at about the same cost.
Traces showed three kinds that buy nothing:

- A section of 150 prefetches below 4 units, which is less than an order. It asks four sites for a unit or two each, and asks again as they arrive.
- Refused requests count as demand, so the next released unit starts a placement round.
- With plain ids, a member gets a refill of 2 to 4 units, which is later recalled.

## Each rule by itself

| Rule | Messages: Show; Burst; Slow | Slow ordinary attempts, %: Show; Burst | Verdict |
| --- | --- | --- | --- |
| None | 2.43; 3.51; 7.83 | 1.79; 0.44 | |
| Under 20 shortages/s, renew a floor just before it expires | 2.39; 3.14; 7.13 | 1.82; 0.44 | *Kept.* Such floors no longer outlast a grantor's failover, which was not measured |
| An exhausted pool forgets the demand since its last round | 2.39; 3.43; 7.62 | 1.84; 0.43 | *Kept* |
| Work stealing: below 6 units, ask one site in turn for half the difference | 2.08; 3.32; 7.53 | 1.01; 0.33 | See below |
| The same with two sites | 2.23; 3.40; 7.66 | 0.88; 0.20 | More messages |
| One site, below up to 8 units, any surplus of 2, and a demand that neither side keeps | 2.12; 3.29; not run | 0.61; 0.22 | *Kept.* Show's ordinary p99 falls from 68 to 8 |
| No lease from a site that can serve the first request | 2.40; 3.50; 7.84 | 1.77; 0.46 | No gain |
| Push a risen floor only below 8 free units | 2.41; 3.50; 7.83 | 1.79; 0.44 | No gain here, 6% on `sold-out-200` |
| No withdrawal of a cart's first demand | 2.42; 3.48; 7.61 | 1.82; 0.44 | Slow's p99 with seats rose from 158 to 165 |
| No refill of under 8 units for a quiet member | 4.11 to 3.94 in Show's first 20 s, with stealing, plain ids and 12 shards | | *Kept* |

Together, the kept rules but the deferred claim below gave 2.04 messages in Show and 2.84 in Burst, with 0.63 and 0.16% slow ordinary attempts. On a tenth of `sold-out-200` they gave 1.76, from 2.20.
**The p99 with seats did not move**: 137 to 135 in Show, and 166 to 165 in Burst. Between 7 and 12% of those attempts take a last or a resold seat from another site.

**Wrong guesses.** A higher threshold for stealing changed nothing: from 6 to 10 units, Show stayed at 0.96 to 1.01%. Nearly all of its slow attempts were in sections of 67,
where the donors' noise threshold, the square root of both sides' units, blocked the small transfers. Stealing in pools of under 8 units per site raised `small-pools` from 2.63 to 2.84 messages for no gain.

An earlier version of the kept rules ran on workloads that it was not tuned on. Sales during a cut stayed within 0.1 points in `regional-venues`, `regional-tour`, `festival-seconds`, `drifting-seconds` and `moving-into-cut`.
The p99 with seats rose in `cart-churn` from 487 to 528, in `festival-seconds` from 130 to 155, and in `resale-churn` with hashed ids from 100 to 108. No second seed showed whether that is noise.
`sections-40` fell only from 1.21 to 1.16 messages, against a target of 1.

## A hot show's add-ons

| Rule | Sales, % of the ideal | p99 with seats | Messages |
| --- | --- | --- | --- |
| None | 91.7 | 175 | 0.48 |
| A covered item's claim is exclusive at once, unless a short item's pool is exhausted | 91.6 | 184 | 0.51 |
| *Kept:* while granting, a cart reserves a covered item if it lacks only items of larger pools | 100.1 | 196 | 0.53 |
| *Kept:* for 200 ms, a cart claims nothing of a larger pool while it lacks a smaller one's item | 92.0 | 203 | 0.49 |
| Both kept rules | 100.1 | 183 | 0.58 |
| On 40 shards per site: the reservation; both | 98.9; 98.9 | 220; 183 | 0.74; 0.88 |

The first rule probably failed because a section's units arrive from other sites and go to later single requests in the same pass, before any claim is reviewed.

## What is unfinished

- The deferred claim fails `TestRejectedRequestsDrawNoRightsFromAQuietSite`: carts that a sold-out pool refuses draw rights of their other pool from a quiet site. The test passes without that rule.
- `TestSaturatedBrokersCauseFewRepeats` failed with 5.2 times the healthy messages. It also failed on some seeds without these rules, so the cause is unknown.
- The final rules had no seed sweep, no run of `BenchmarkCuts` or `BenchmarkRecordBurst`, and no run on real processes. `spec/priority.md` does not describe them.
- With plain ids, each attempt in a section costs a demand, a lease request, a transfer and its reply. No rule here changes that.
- `endgame-200` with hashed ids has a p99 with seats of 211 with these rules. A trace shows brokers with 50 requests/s that report 280 to 570 units/s and drain other sites, probably because refills count as demand. No fix was tried.
