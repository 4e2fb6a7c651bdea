# The cost of many sold-out shows

The per-shard floors, barriers and market of this entry were later replaced: see [count-reports.md](count-reports.md) and
[instant-leases.md](instant-leases.md).

## Problem

On 200 one-core machines, about 4,300 packets/s saturate a node. The cluster went from 26 to 34 cores as
eight shows sold out, and their refusals had a p99 of 85 ms or more. A real on-sale ends with most of its
400 shows sold out and still in demand, which had never been measured.

## Method

Every figure is simulated time and one seed, unless it says otherwise. The simulator does not charge for
CPU, so it shows packets and protocol waits, but no queueing. Only the endgame was run with real processes.

    go test ./internal/testing/sim -run '^$' -v -timeout 0 -benchtime 1x -bench 'SoldOutShows/shards=40,soldOut=50,'

Five sites, 30 to 150 ms apart, have even demand for 400 shows (Zipf 0.8), of which the most popular have
sold out. "Releases" are per attempt. 10% is the state of a show in the seconds after its sell-out, so all
400 at 10% is a worst case. The benchmark prints the mean packet rate; the median, the busiest node and the
split by message came from a temporary counter in the simulated network.

## Result

Before → after, on 200 nodes at 20,000 attempts/s. Rates are per node and second, and waits in ms. Packets
are the mean of sent and received. Ordinary grants have a p99 of 4 ms, and had 4 to 6.

| Sold out | Releases | Packets, median | Busiest | fsyncs | Refusal p90 | Refusal p99 | Release p50 | Release p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 10% | 674 → 674 | 728 → 728 | 309 → 309 | | | | |
| 1 | 10% | 716 → 700 | 1,307 → 1,310 | 318 → 312 | 4 → 4 | 5 → 5 | 19 → 19 | 205 → 165 |
| 8 | 10% | 940 → 771 | 2,041 → 1,338 | 360 → 315 | 4 → 4 | 192 → 5 | 35 → 27 | 995 → 935 |
| 50 | 10% | 3,510 → 1,405 | 5,435 → 2,047 | 680 → 356 | 210 → 4 | 427 → 163 | 150 → 63 | 1,074 → 952 |
| 400 | 10% | 8,124 → 3,334 | 9,804 → 4,588 | 885 → 563 | 162 → 36 | 395 → 220 | 135 → 123 | 993 → 940 |
| 400 | 1% | 5,472 → 1,390 | 6,641 → 1,725 | 744 → 316 | 5 → 4 | 122 → 65 | 127 → 121 | **632 → 920** |
| 8 | 0 | 778 → 670 | 1,443 → 1,013 | 317 → 283 | 3 → 3 | 4 → 4 | | |
| 50 | 0 | 1,651 → 1,000 | 2,458 → 1,144 | 410 → 286 | 4 → 3 | 5 → 4 | | |
| 400 | 0 | 5,186 → 1,187 | 6,150 → 1,336 | 729 → 291 | 5 → 3 | 7 → 5 | | |

On 15 nodes at 3,000 attempts/s:

| Sold out | Releases | Packets, median | fsyncs | Refusal p99 | Release p99 |
| --- | --- | --- | --- | --- | --- |
| 0 | 10% | 1,117 → 1,117 | 539 → 539 | | |
| 8 | 10% | 1,741 → 1,606 | 579 → 564 | 368 → 361 | **310 → 556** |
| 50 | 10% | 2,792 → 2,143 | 683 → 614 | 324 → 270 | **252 → 430** |
| 400 | 10% | 4,905 → 3,564 | 831 → 727 | 268 → 284 | 262 → 237 |
| 400 | 0 | 3,666 → 2,025 | 716 → 531 | 133 → 132 | |

The bold figures are the price: more releases search for a buyer, and those that find none are published
0.75 s later. Two more seeds of the 8-show row gave 357 → 361 and 400 → 533, and the median of 200 seeds is
362 → 391 (see [below](#the-slower-releases-are-the-markets-threshold)).

## Packets

With 400 shows and no releases, a node sent 1,460 packets/s for shard-level leases, about 1,300 for the log
entries that those forced, and 1,700 for demands. The demands were not expected. A show with 3 buyers a second
per site nearly always meets a shard without a lease. That shard asked for units along with the lease, and
the broker recalled from every shard of every site, although it already held the proof.

Each change alone, on 80 nodes with 100 sold-out shows at 4,000 attempts/s:

| Change | Packets, no releases | fsyncs | Packets, 10% releases |
| --- | --- | --- | --- |
| None | 2,121 | 451 | 3,258 |
| Routine renewals of all pools leave on one 250 ms tick | 1,210 | 249 | 2,354 |
| A routine shard-level renewal waits up to 50 ms for a log entry that is needed anyway | 1,362 | 166 | 2,405 |
| No recall from a shard whose lease reports no free units | 1,828 | 437 | 2,976 |
| Shard and broker both drop a demand that the bound refuses | 1,846 | 466 | 3,046 |
| All four | 599 | 162 | 1,834 |

The deferral happens before the lease code sees the subscription. It is thus a network delay, which the
specification allows. The tick needs no phase per shard, because the clocks of separate machines have their own.

Not kept:

- **Unrequested extensions on the tick:** 603 packets without, 599 at the pool level, 594 at both levels.
- **No urgent renewals at the shard level during a pause in publications:** 1,248 against 1,215.
- **Renewing less often** was not built. It would halve the 312 packets/s that shard-level leases still cost,
  but the remaining lease is what lets shards refuse during a failover.
- **Sending promises on the tick too** was not built. It would save at most 156 packets/s, and age every lease
  by up to 250 ms more.

## Why refusals were slow

They waited for publications. The market needed 60 buyers a second at one site, and served shows near that
rate badly. Only a buyer whose shard already had the bound could bid, and every site sent its offers to
whichever was the busiest by noise.

200 nodes, 30 sold-out shows, 4,000 attempts/s, 10% releases, on top of the four changes above:

| Market | Published, of 1,570 | Packets, busiest | Refusal p90, p99 | Release p50, p90, p99 |
| --- | --- | --- | --- | --- |
| As before | 945 | 3,164 | 200, 409 | 151, 377, 968 |
| A buyer also bids after waiting for the bound | 939 | 3,015 | 205, 415 | 148, 318, 660 |
| And a site keeps its offers unless another is 3 times as busy | 912 | 2,967 | 200, 403 | 138, 274, 531 |
| Only a threshold of 20 buyers/s | 605 | 2,664 | 141, 348 | 235, 941, 1,076 |
| Threshold 20, and the bids | 368 | 1,875 | 81, 276 | 206, 880, 986 |
| Threshold 30, and both | 543 | 1,758 | 96, 309 | 122, 339, 944 |
| **Threshold 20, and both** | 321 | 1,405 | 9, 230 | 105, 511, 953 |
| Threshold 10, and both | 139 | 948 | 4, 132 | 89, 884, 951 |

A lower threshold trades the tail of releases for the waits of buyers. On 15 nodes with 8 sold-out shows,
20 took the refusal p90 from 184 to 47 ms and the release p99 from 310 to 902 ms, and saved only a tenth of
the packets. So the threshold is 60 less the site's shard count, and at least 20. It stays at
60 until the pool is exhausted: before that nobody bids, and releases searched in vain for up to 0.5 s.

## What else the runs found

- **The tick broke a moving hot spot.** `TestOnSaleWaits` failed with a refusal p99 of 352 ms, because offers
  kept going to the site that the demand had left. The hint was already up to a second old, and 3 of 30 seeds
  failed before; with the tick, 21 did. A broker now reads its own site's rate directly, and discounts a shard
  that has missed a renewal. The first alone left up to 14 publications per run and the second alone changed
  nothing. With both, no seed fails.
- **Refills circulated.** A recall is never withdrawn, so a shard returned each refill and asked for the next.
  Some sell-outs on 100 shards took up to 17 messages per attempt instead of 3.5. A refill now ends the prefetch
  part of a recall, and the worst of 24 seeds takes 4.0.
- **A failover during a publication kept buyers waiting for over 1 s.** A release published before anyone had
  noticed the failure raised the bounds until the failed node's leases ended. With 50 nodes, 50 shows and 1%
  releases, the longest refusal was 1.1 to 1.4 s in 9 of 10 seeds, and 1.3 to 1.6 s in all with the changes
  above. A shard now withdraws a publication that is 0.4 s old while a pause is asked for, and repeats it later.
  That gives 0.4 to 0.8 s. The release itself still waits for the old leases, up to 1.9 s in these runs.

## The endgame did not get slower

In three alternating runs, the refusal p99 of `endgame-200` went from 225–395 ms at e7016d3 to 315–631 ms at
b503f48. The batched renewals and the gateways were suspected. Both guesses were wrong: the difference was noise.
A run has one sell-out and about 210 refusals, so its p99 is about the third-longest wait of a single event.

Real processes on one 32-core machine, median (range) of ten runs. Each pair of rows ran alternately, and all
40 runs passed the checker. The last row is explained under "What sets the tail".

    escrowd bench workloads/endgame-200.json

| Version | Refusal p99 of stream 1, ms | CPU of the run, s | Rebalancing messages per seat |
| --- | --- | --- | --- |
| e7016d3 | 272 (155–463) | 118 (110–127) | 20.9 (19.2–23.4) |
| b503f48 | 284 (131–420) | 110 (102–116) | 18.9 (16.9–20.3) |
| 7fb21f9 | 271 (156–383) | 120 (110–131) | 18.8 (17.1–20.4) |
| 7fb21f9, one transfer per demand | 234 (166–274) | 120 (111–127) | 18.1 (16.9–19.0) |

Ten runs cannot exclude a small effect of the gateways, which the simulator does not have. For the protocol, the
simulator gives the median (range) of the refusal p99 over 200 seeds, in ms. The last five rows change 7fb21f9.

    go test ./internal/testing/sim -run '^$' -v -timeout 0 -benchtime 1x -bench Endgame -seeds 200

| Version | 200 nodes, 600 scattered seats, 200 attempts/s | The same on 15 nodes | 50 nodes, 3,000 seats, 2,000/s | 50 nodes, 200 seats, 50/s |
| --- | --- | --- | --- | --- |
| e7016d3 | 250 (71–1,064) | 283 (106–727) | 140 (79–248) | 194 (25–625) |
| f8a9432, just before the batched renewals | 246 (82–848) | | | |
| 2fe9eb3, with them | 249 (82–748) | | | |
| b503f48 | 247 (65–868) | 281 (99–943) | 141 (74–256) | 168 (3–829) |
| 7fb21f9 without the 50 ms deferral | 258 (56–740) | | | |
| 7fb21f9 without the tick | 257 (98–747) | | | |
| Prompt minimum | 211 (95–461) | 240 (74–514) | 140 (81–252) | 165 (3–521) |
| One transfer per demand | 197 (65–380) | 219 (96–590) | 141 (74–258) | 156 (3–551) |
| Both | 201 (88–380) | 208 (95–403) | 141 (81–260) | 165 (3–542) |

### What sets the tail

The trace of a slow seed (25, first column) shows single units circulating between brokers. A demand has the total
of the waiting requests and the smallest of them, say `Waiting=13, Minimum=1`. The one request for 1 is soon served,
but a higher minimum is sent only with the next update, up to 100 ms later. Until then, even the broker with priority
gives away each unit that it gets, because that seems to complete a request. The receiver cannot use it and sends it
back. Meanwhile the units are unallocated, so buyers of 2 or 4 can be neither served nor refused. That code is the
same at e7016d3. Two one-line changes were tried:

- **Prompt minimum:** `getSendTime` sends a demand at once when `current.Minimum != sent.Minimum`, not only when it fell.
- **One transfer per demand:** a broker that keeps partial holdings sends another site nothing while an earlier
  transfer is missing from that site's demand. In `serveWaiting`, the test `free < demand.Minimum` gains
  `|| (demand.Direction == protocol.DirectionAcross && pool.getInFlight(demand) > 0)`.

The second is the better one, and the first adds little to it. It also saves up to 5% of the rebalancing messages,
leaves the grants' p99 as it is, and passed the simulator's scenarios and 2,000 seeds. **It is applied**, although with real
processes its median lies inside the old range: the longest of ten runs fell from 383 to 274 ms. Three more
pairs gave 301–319 ms before and 201–315 ms after. In
`TestLastUnitsDoNotCirculateBetweenSites`, 6 of 40 seeds have a p99 over 500 ms without it, and none with it.

### The slower releases are the market's threshold

15 nodes, 8 sold-out shows, 3,000 attempts/s, 10% releases, 200 seeds. A seed has about 240 releases.

| Version | Release p99, median | Mean | Seeds over 500 ms | Refusal p90, mean | Packets | fsyncs |
| --- | --- | --- | --- | --- | --- | --- |
| e7016d3 | 362 | 358 | 10 | 194 | 1,746 | 578 |
| 7fb21f9 | 391 | 420 | 34 | 181 | 1,609 | 559 |
| Without the 50 ms deferral | 390 | 412 | 30 | 182 | 1,648 | 573 |
| Without the tick | 392 | 402 | 23 | 181 | 1,667 | 559 |
| With a threshold of 60 buyers/s instead of 57 | 344 | 342 | 7 | 190 | 1,618 | 558 |

So this difference is real, but 310 → 556 overstated it, and the renewals do not cause it. The busiest show has about
50 buyers a second per site, so its measured rate presumably crosses 57 more often than 60, and more releases search before they
are published. It is the trade-off of "Why refusals were slow": 47 ms of the releases' p99 for 9 ms of the
refusals' p90. The threshold stays, since this row is one show that happens to lie next to it.

## What is left

- Shows with under 20 buyers a second per site still publish, at a cost in every site. They are most of the
  packets in the row with 400 shows and 10% releases, whose busiest node would still saturate one core.
- A site that has had no buyer for 1.4 s has no bound, so its next refusal takes an inter-site round trip.
- Packets are nearly flat, but their contents are not: 400 shows are 3,100 shard-level lease messages per node
  and second, and 180 kB/s against 49. Their CPU time was not measured.
