# Keeping the units where the buyers are

## Problem

A site fetched rights only when it had about a second of demand left. A cut therefore found the units in the idle sites: in
`single-site-cut`, the only buying site sold 5% of the remaining seats.

## Design

[spec/placement.md](../spec/placement.md) has the protocol. A prototype let each donor balance against the requester alone, without replies. That cannot
reach an operator's exact shares, so one round with a view of all sites serves both demand and weights. Members had to report too: half of a site's units
are theirs, and a broker may see none of its site's requests. A placement call is a third kind of sale call, so it needed no second broadcast.

## Results

Simulated with `BenchmarkCuts`, seed 1. Cells are the units granted during the cut, in percent of an ideal counter's. The last five
workloads were written before any tuning, but were then used to choose the noise term and the time constant, so they are no longer independent of those two.
The real processes ran once each, on a heavily loaded machine.

| Workload | Before | After | After, real processes |
| --- | --- | --- | --- |
| `single-site-cut` | 5.4 | 91.3 | 91.4 |
| The same with hashed ids on 20 shards per site | 5.2 | 91.2 | |
| `regional-tour` | 93.3 | 99.4 | 99.3 |
| `moving-into-cut` | 88.8 | 85.0 | 84.7 |
| `opening-during-cut`; after a placement call | 30.8 | 30.8; 100 | 100 after the call |
| `regional-venues` | 89.4 | 96.9 | 94.9 |
| `regional-flash` | 70.8 | 80.9 | |
| `regional-hour` | 71.0 | 99.5 | |
| `moving-hour` | 82.3 | **67.5** | |
| `moving-late` | 48.7 | **7.5** | |

`moving-late` is the price of the first row. Until its cut it looks like `single-site-cut`, and a site that holds 85% leaves under 4% to each other one.
`moving-into-cut` suffers little only because its first burst is 3.5 s old at the cut, and because over half of its traffic is even.

## Alternatives

The commit "Place free rights by demand or by an operator's weights, with the alternatives as switches" selects these by environment variables.
Each row changes one value of that commit, whose rounds are more frequent than the final ones.

| Variant | `single-site-cut` | `regional-tour` | `moving-into-cut` |
| --- | --- | --- | --- |
| A reserve of 0.1 equal shares, larger for recent demand | 91.3 | 100.0 | 83.0 |
| No larger reserve for recent demand | 90.0 | 99.9 | 68.8 |
| A reserve of 0.25 | 78.2 | 99.9 | 83.0 |
| A reserve of 0.5 | 58.9 | 100.0 | 83.0 |

| Time constant; variance per unit | `regional-venues` | `regional-hour` | `moving-hour` |
| --- | --- | --- | --- |
| 20 s; 16 | 91.5 | 55.0 | 86.3 |
| 2 min; 16 | 91.9 | 98.4 | 60.1 |
| 10 min; 16 | 92.0 | 99.5 | 49.2 |
| **2 min; 4** | 97.2 | 99.0 | 71.6 |

## Messages

`TestMessagesPerResponseDoNotGrowWithTheCluster` allows 0.5 messages per response, and had 0.49 on 40 shards per site. The first version needed 0.74.
The guess that members' reports were the cause was wrong: two thirds were queries and their replies.

| Change, cumulative | Messages |
| --- | --- |
| A demand for a refill carries the member's report | 0.70 |
| A later first round, rarer repeats and reports, and no withdrawal of a refused demand at another site (0.02 by itself) | 0.56 |
| Larger refills from large pools (0.04 by itself), and no round at a site that runs out later than the one that queried it | 0.51 |
| A repeat only when a donor must recall units | 0.48 |
| A round after a quarter of the site's units, not an eighth | 0.46 |
| The first round after a sixteenth, so that slower sales are placed too (a 32nd gave 0.51) | 0.49 |

That left no margin: other seeds and schedules gave 0.49 to 0.51. Counting by kind showed that 0.067 were withdrawals of demands at other sites. A request for a box of 20 units asks four sites,
and is decided one round trip later.

| Withdrawal | Messages, two or three seeds |
| --- | --- |
| At once | 0.490, 0.502, 0.507 |
| After 175 ms, which spares the donors whose units are in flight | 0.486, 0.492, 0.495 |
| **None for the first demand of a shortage, which expires after 300 ms instead of 1 s** | 0.435, 0.442 |

A query first did not count as a message that requires a reply. A broker then never suspected a cut-off site, and repeated its rounds for the whole cut.

## Without faults

`BenchmarkWorkloads` ran `onsale-15`, `checkout-holds`, `small-pools`, `cart-churn`, `resale-churn` and `moving-hot-spot`, with both kinds of ids. Packets and fsyncs
per response rose by at most 3%. CPU time was not measured. These p99s, in ms for seeds 1 to 3, rose by over 10% in some run.

| Calls | Before | After |
| --- | --- | --- |
| `moving-hot-spot`: refusals. Those from 1 s after the sell-out stay at 8 | 11, 30, 30 | 23, 144, 142 |
| Its releases | 124, 133, 141 | 146, 146, 155 |
| Its last stream, which sells the show out | 149, 82, 229 | 154, 132, 100 |
| `resale-churn` with hashed ids: refusals | 98, 97, 95 | 112, 102, 100 |
| Its late refusals | 86, 86, 85 | 96, 93, 85 |
| Its attempts with seats | 111, 105, 110 | 118, 121, 108 |

Traces of one pool's messages later showed three causes.

| Cause | Evidence | Fix, and its gain by itself |
| --- | --- | --- |
| A lease request that waited for its broker's first stable count was dropped by the pool's next event. The bug is older than placement | `moving-hot-spot` with hashed ids, seed 2: no floor from one site for 4.8 s, and a refusal p99 of 4,405 | Such a pool is not idle: 27 on that seed, but still 108 and 204 in two of six runs |
| The selling site reported no shortage until its last unit was gone. Other sites' releases then invalidated their floors, and a thousand requests waited for those units | Refusal p99 26, 216, 206 | A busy broker that is about to run out reports its attempt rate, which attracts the releases: 24, 38, 9 |
| A refused demand was left to expire at other sites, and drew released units to a site without buyers | `resale-churn` with hashed ids, refusal p99 103 and 104 | It is withdrawn again: 96 and 103. Both variants cost 0.49 messages in the scale test |

With all three, against the commit before placement:

| p99 in ms | Before | After, seeds 1 to 3 |
| --- | --- | --- |
| `moving-hot-spot`: refusals | 11, 30, 30 | 24, 38, 9 |
| Its last stream | 149, 82, 229 | 72, 249, 74 |
| **Its releases**, more of which cross a link of 150 ms | 124, 133, 141 | 156, 152, 153 |
| `resale-churn` with hashed ids: refusals | 98, 97, 95 | 98, 96, 98 |
| Its attempts with seats | 111, 105, 110 | 114, 109, 110 |
| **`remote-releases`: refusals**; with hashed ids | 18, 17; 22, 19 | 20, 24, 19; 19, 19, 18 |
| `cart-churn` with hashed ids: attempts with seats | 520 | 509, 463, 622 |
| `small-pools` with hashed ids: refusals | 350 | 172, 172, 172 |

The bold rows still miss the limit of 10%. No other median did in `onsale-15`, `checkout-holds` or `carts-15`. Neither did one seed each of `sections-40`, `light-load`, and shortened runs of
`onsale-200`, `bulk-cancel-200`, `endgame-200`, `sold-out-200` on 20 shards and a tenth of `tiers-200`. Packets rose by at most 4%.

Real processes then compared the commit before placement with that commit plus placement alone, since the main line had also gained the off-site copies. Both workloads ran at once, on
22 and 10 cores of an idle machine with one disk, in three alternating runs. The host withheld at most 1.8 CPU-seconds from a run.

| p99 in ms, or CPU per response in µs | Before | After |
| --- | --- | --- |
| `moving-hot-spot`: CPU | 839, 816, 811 | 846, 805, 804 |
| Ordinary shows | 11.5, 8.0, 8.3 | 8.5, 8.0, 8.1 |
| The hot show | 30.5, 17.5, 49.4 | 12.8, 11.2, 13.4 |
| **Its refusals** | 22.7, 9.9, 11.3 | 16.4, 9.2, 20.4 |
| Its releases after the sell-out, from the third and the fourth site | 123, 128, 117; 123, 125, 129 | 118, 117, 118; 114, 136, 120 |
| `remote-releases`: CPU | 1,202, 1,155, 1,163 | 1,184, 1,117, 1,139 |
| Refusals in the far site | 16.6, 11.2, 11.1 | 10.7, 9.8, 11.7 |
| Releases | 224, 225, 223 | 223, 222, 224 |

Neither of the simulator's two misses appeared. The bold row's median is 45% higher, but inside the earlier range: it is the wait of the hundred or so requests that arrive at the sell-out.
No other workload was compared on real processes.

## Why the held-out workloads missed

- **`regional-flash`** is cut off while its demand still counts as a burst, exactly like the first site of `moving-into-cut`. What differs is how much of the pool it has sold. A burst may
  now take a multiple of its demand so far. We first chose 2, the largest tried that kept 80% there.
- **`regional-venues`** has pools of 40 to 300 units, with too few requests to compare sites. A variance of 1 gave 97.2, and rounds after 12 units gave 97.5 for twice their messages. We kept neither.
- **`moving-late`** cannot be told from `single-site-cut`. **`moving-hour`** moves 100 s before its cut, within the time constant; see the table above.

| Multiple; seed 1 | 0 | **1.5** | 2 | 100 |
| --- | --- | --- | --- | --- |
| `regional-flash` | 79.0 | 87.4 | 92.8 | 100 |
| `moving-into-cut` | 85.0 | 84.4 | 81.3 | 68.8 |

Those seeds were lucky. A round that ends just before the cut takes another 2.5 points, so 2 gave 78.3 after unrelated changes. In that worst phase 1.5 gives 81.9, and `regional-flash` has 89.6 to 92.6.
Counting a burst as sustained once it has taken much of the pool was no better: 82.7 with 87.6, or 81.2 with 90.4.

`festival-*` and `drifting-*` were written after the choice of 2, by an author who knew the policy, and nothing was tuned on them. [Their results](../docs/performance.md#sales-during-a-cut)
met 99% and 80% in the simulator, except for `festival-hour` at 96.4%.

## Slow sales

Printing each site's units at the cut explained `festival-hour`. Its stadiums were placed well, but its halls of 900 units were placed *against* their demand: the site with 55% of the buyers had the fewest units.
Two minutes of a hall's sale are 15 to 60 units. The noise term discounted nearly all of them, so only the sales themselves changed the shares.

| Seed 1, each by itself | `festival-hour` | Cost |
| --- | --- | --- |
| Before | 95.9 | |
| Rounds after an eighth of the units | 96.4 | |
| A variance of 2; of 1 | 97.7; 98.5 | See below |
| A time constant of 10 minutes | 98.7 | Large pools follow a move late too, and a sale of a day is as slow again |
| **Older demand fills the sample up to 256 units**; up to 512 | 98.2; 98.0 | `drifting-hour` falls from 96.4 to 93.2. `moving-hour` had 60.2 before and 64.8 after, but 56.7 to 58.7 on later schedules |
| That with a variance of 2 | 99.4 | `drifting-hour` 89.7, `festival-seconds` 98.3, and 5% more messages in `sections-40` |

The chosen rule has no time scale, and changes nothing in a pool that sells over two units a second. `theatres-hour` was written afterwards, again with knowledge of the policy. It rose from 97.2 to 99.6.

## A measurement that failed

`regional-tour` first sold 87.9 and 83.7% on real processes. Its 20 nodes shared two cores with a generator that repeats each `503` over plain HTTP, and calls waited for seconds. Only 2% of the attempts with seats had
a `503`. With the Go client, the same cores sold 99.4 to 99.8%.

## Review

A model-labelled review tried repeats, conflicts, bad weights, the largest limit, a cut link, growth, recovery, and ids that name a pool. It found four
bugs, and each test failed before its fix. The first two came from the merge with settlements.

- A settlement left its whole surplus at the origin: 80% of the pool stayed in a site of weight 0. It is now shared by the weights.
- A pool's sale record kept only the last call. A shard that learned of a close and a later placement in one message saved no close for a new incarnation to inherit.
- An unquoted `fra=1,iad=3` before an ignored CSV column was imported as `fra=1`.
- An added site of weight 0 prefetched before its first round had set its target, and kept 2,812 of 60,000 units after one grant. The first guess, a race with
  the call's own rounds, was wrong. Such a site's target is now 0 from the start.

A second model-labelled review used nine real processes: 2,000 imported pools, limits from 0 to the largest, conflicting calls on both sides of a cut, and malformed ids. Every placement arrived within 5 s. It fixed these:

- Nothing showed a pool's weights, and `pool get` did not show its sites' units.
- Each run of an import used one of a pool's 500 calls. After those the import failed, a call by prefix stopped at that pool, and the pool kept its weights for ever.

Open, because an idle pool has no rounds: released units and, without weights, a settlement's surplus stay in their site until demand moves them.
