# Placement in the stream core

## Problem

The [stream core](../spec/streams.md) began without [placement](placement.md). An operator's weights moved nothing, and the only buying site of `single-site-cut` sold 20% of the remaining seats during its cut.

## Design

The first plan was to share only the calculations of targets, and to write the rounds again on records. But the rounds hold most of the rules that earlier bugs have added, and they need little from a core:
the members' free units, a transfer, a message. So the whole state machine moved to `escrow/placement`, behind an interface of ten methods. The other core's figures were identical before and after the move in the three replays that we compared.

Rounds keep their own messages. A record repeats a standing state until it is delivered, whereas a round's query is worthless a second later. The streams simplify the rest:

| Before | Now |
| --- | --- |
| A member's report was a message, or two fields of a demand, and the broker kept a map of used units | A record's balance already is minus the used units. One more field has the new demand |
| A restore was rounds with weights, and a special prefetch without them, which had its own bound and its own wait for the end of a cut | It is always rounds. Without weights, they end once the own site has no deficit, since the other sites run none |
| Every pool had the state | A pool has a pointer, and a byte that counts its first 23 units of demand |

## Results

`BenchmarkCuts`, one seed. Cells are the units granted during the cut, in percent of an ideal counter's. `site-cut-200` has every 40th pool, the hot one included.

| Workload | Per-pool leases | Streams without placement | Streams |
| --- | --- | --- | --- |
| `site-cut-200`, cut before its demand begins | 44.7 | 44.7 | 44.7 |
| `single-site-cut`; with hashed ids | 91.3; 87.8 | 20.1; 20.0 | 91.2; 90.7 |
| `isolated-sites` | 100 | 100 | 100 |
| `moving-into-cut` | 84.6 | 87.0 | 84.4 |
| `regional-flash` | 85.1 | 63.1 | 93.2 |
| `regional-tour` | 99.6 | 93.0 | 99.9 |
| `regional-hour` | 99.4 | 55.9 | 99.6 |
| `regional-venues` | 96.8 | 90.0 | **94.9** |
| `theatres-hour` | 99.4 | 86.6 | **98.0** |
| `drifting-seconds` | 85.1 | 100 | 86.6 |
| `opening-during-cut`; after a placement call | 30.8; 100 | | 30.8; 100 |
| `moving-late`; `moving-hour` | 8.6; 56.9 | | 7.6; 58.9 |
| `festival-seconds`; `festival-hour`; `drifting-hour` | 99.6; 99.0; 90.6 | | 99.5; 98.7; 95.1 |
| The four `holdout-*` | 99.9, 100, 79.2, 98.8 | | 99.8, 99.8, 79.8, 98.9 |

The phase of the last round matters: between commits, `regional-flash` had 88.7 to 93.2, `drifting-seconds` 81.6 to 86.6, and `theatres-hour` 98.0 to 99.0. `regional-venues`, whose pools have 40 to 300 units, lost two points each time.
We did not find the cause. Restores for small pools too left it at 95.0, for 3.41 messages per response instead of 2.78. A donor that retains nothing gave 95.1.

Without restores, six sampled workloads sold the same, because their demand starts rounds anyway. Restores serve a single large request, which left 36,000 units in one site and none in four.

## Prefetches and weights

A donor gave a quarter of the units that would make both sites run out together, however few were requested. One second of sales at a site of weight 0 thus took 7,635 of 60,000 units.
We expected a cap to slow a hot site, and first allowed four times the request. But caps of 1, 4 and 1,000 sold the same in six workloads. With 1 and 1,000, the p99s of the hot stream of `onsale-15`, and of the first four of
`moving-hot-spot`, were within 2 ms of each other. Rounds move the bulk now, so the cap is the request itself.

## A busy member

`TestRightsFollowConcentratedIDs` allows a p95 of 3.8 ms while one member at a time takes all of a site's requests.

| Change, cumulative | One shard | One client |
| --- | --- | --- |
| Streams without placement | 65 | 65 |
| Placement, and the cap | 3.8 | 4.5 |
| The broker's stock follows the members' reported demand. It had counted each refill as one request of at most 64 units | 3.8 | 4.2 |
| Twice the stock at a member; not kept | 4.1 | 4.2 |
| **A refill ends the member's pause of 20 ms between prefetches** | 2.8 | 2.8 |

Counting the slow requests per 100 ms found the last row: they came in bursts, from the very start, when the site had ample units. Three other seeds gave 2.8 to 3.83.

## Cost

A grant adds its units to a sum, which enters the decaying history once it is a 32nd of the new demand. That takes 5 to 6 ns in `BenchmarkRecordDemand`.
Running placement in every advance of a pool took 2.7% of the samples of `BenchmarkRecordAllocators`. With a wake time that only placement's own events reset, that step takes 1.1%, and all of placement 1.9%.
`TestMessagesPerResponseDoNotGrowWithTheCluster` went from 0.71 messages per response to 0.75, over a limit of 0.5.
