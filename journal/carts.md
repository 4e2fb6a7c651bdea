# Grants over several pools

## Problem

A shop that bought two tiers and a parking pass with three calls got `201, 201, 409`. Before it had undone the first two, another
request got a final `sold_out` for those units. An order needs all of its pools or none.

A shard can hold rights of every pool, so one log entry can grant a whole cart and safety is easy. Progress is the hard part. Two carts
at different sites that each have one of two last units either exchange them for ever, or keep them for ever.

## Options

| Option | Result |
| --- | --- |
| Allocate the items one by one, and undo them on failure | False refusals: `bug_gathered_units_counted` in `spec/carts.pml` |
| Gather like independent requests | Livelock: `bug_nothing_retained` |
| Keep whatever has arrived | Deadlock: `bug_everything_retained` |
| Keep items in the order of the pools' names, like locks | The first version, up to commit `d5fcfee`. It needs no new message, but forms [convoys](#the-worst-case) |
| A global order of carts, carried in demands | Chosen: [by epoch, then by site](#ranks-and-epochs) |

Retained units are only withheld from transfers. A request that the shard can grant at once still takes them, so the path of a single
grant has no new step. In three alternating runs of `onsale-15` before and after the change, the median grant p99 went from 4.42 to
3.89 ms with the Go client and stayed at 4.48 ms with plain HTTP. CPU per response went from 640 to 631 µs, and from 701 to 678.

## Costs

[Another page](earlier-measurements.md#carts) has the runs of `carts-15`: 6 to 9% more CPU per response than single holds. Their waits followed
the host's noise. The p99s in order were 10.0, 51.2 and 18.3 ms for single holds, and 167, 12.8 and 8.3 for carts, with the Go client. In the
run of 167 the generator itself lagged by 86 ms. A repeat on a quieter host gave 6.85, 5.41 and 5.31 ms for single holds, and 6.40, 7.04 and 11.5 for carts:
1.3 times in the median. In the last run the virtual CPUs waited 7.4 s for the host, against 0.3 to 2.3 s in the others. Scanning a cart's response without reflection took the client from 2.7 to 1.3 µs.

The simulator has no noise. These are 14 s of traffic in the first version, with waits in ms of the attempts that have seats:

| Workload | One pool: p50 / p99 | Three pools | Messages per response |
| --- | --- | --- | --- |
| `carts-15` | 3 / 6 | 2 / 5 | 0.00 and 0.00 |
| The same on 200 nodes | 2 / 5 | 2 / 5 | 0.02 and 0.04 |
| All items from the same 400 shows, so that another sells out | 3 / 6 | 2 / 5 | 0.00 and 0.02 |
| 3,000 pools of 200 units, 1,500 attempts/s | 2 / 67 | 5 / 119 | 0.59 and 3.30 |
| `cart-churn` | 2 / 212 | 105 to 149 / 1,630 to 2,814 | 1.7 and 9.0 |

## The worst case

In `cart-churn`, every cart needs three of six sold-out pools, and units keep returning. A release is rarely matched, since its cart must
already have two other scarce units. Retained units are unallocated, so while carts wait for each other nobody can be refused, and a
convoy forms. It ends only when waiting requests pause the invalidations for long enough. Each cell is the range over three seeds, unless
it has one number:

| Variant | Refusal p99, ms | Slowest release, ms | Messages per response |
| --- | --- | --- | --- |
| First version | 1,426–4,259 | 3,258–3,790 | 16.0–16.7 |
| No pauses | 13,810 | 1,238 | 22.2 |
| A pause after 200 or 900 ms instead of 450 | 3,372; 2,407 | 3,768; 3,890 | 15.2; 17.2 |
| Releases do not wait for carts as a match | 2,039 | 3,779 | 15.7 |
| A: no early demand on a pool that is nearly sold out | 1,063–1,429 | 2,614–3,750 | 14.5–15.4 |
| B: a pause ends for all releases when the oldest is 1.5 s old | 1,610–2,018 | 1,703–1,818 | 16.2–16.6 |
| A, and B at 1.2 s | 1,429–2,435 | 1,461–1,606 | 13.6–14.4 |
| A and B | 1,427–2,067 | 1,796–1,829 | 13.8–15.1 |
| A and B, and releases are redirected only to carts that they complete (kept) | 1,490–3,005 | 1,669–1,805 | 8.7–9.3 |

B makes refusals slower than A alone, but an expired hold must be on sale within 2 s. A few carts still reached the 3 s timeout. Traces showed
them waiting for a first item that other sites kept winning.

## Ranks and epochs

Proofs were not the cause, since a cart already asked for one in every short pool. The time went into draining the returned units. Each item cost a round trip, and
each leftover followed demands whose carts had long been refused. Before the bounds reached 0, the next invalidation had raised them again.

If all free units are at one shard, each of its carts can be granted or refused. So the units of all pools should go to the same site, in one step. These are
waits in ms of all attempts of `cart-churn`, for one seed unless a range is given. Single holds have 2 / 212 / 423.

| Order of carts | Invalidations | p50 / p99 / max | Release p99 | Units sold by the best and worst site |
| --- | --- | --- | --- | --- |
| None: by pool name | At any time | 100 / 2,197 / 3,155 | 1,620 | |
| The same | Every 500 ms | 36 / 1,266 / 2,651 | 1,644 | |
| By shard | At any time | 24 / 676 / 1,237 | 848 | |
| The same, without demands of carts that will probably be refused | At any time | 59 / 752 / 1,533 | 1,309 | 2,495 and 242 |
| By age | At any time | 53 / 913 / 1,381 | 1,616 | 1,003 and 787 |
| By age | Every 500 ms | 16 / 890 / 1,401 | 1,626 | 900 and 803 |
| By epoch of 500 ms, then by a rotating order of sites | At any time | 110 / 698 / 1,030 | 879 | 1,107 and 769 |
| The same | Every epoch | 49 / 598 / 1,023 | 1,231 | 1,202 and 634 |
| Epochs of 750 ms | Every epoch | 3 / 492 / 1,029 | 1,658 | 881 and 715 |
| The same; a cart asks for a pause only after an epoch, and releases stay in their site (chosen; three seeds) | Every epoch, on request | 4 / 399–509 / 845–1,068 | 881–892 | 1,093 and 718 |

The guess that age would be best was wrong. The oldest carts are in every site, so the units scatter again. A fixed order is fast, but lets the first site
sell ten times as much as the last. Ranks replace A above. Messages per response rose from 9.2 to 10.3. The same 14 s grant a quarter fewer carts, 1,730 instead of 2,300. They are larger, so as many units are sold.

| Variation | Before | After |
| --- | --- | --- |
| Round trips of 60 to 300 ms | 590 / 7,772 / 10,951 | 219 / 1,143 / 1,620 |
| Pools of 1,200 units | 66 / 1,618 / 2,850 | 39 / 642 / 947 |
| Each node's clock wrong by up to 400 ms | | 91 / 906 / 1,451 |

A test for the new rules also found a fault of the old ones. Overlapping carts that each waited for the proof of another pool retained a last unit without a gap, and a
single grant in another site timed out. Such a grant now makes a claim after one epoch.

The pools of 200 units gained nothing: their p99 went from 119 to 123 ms. That wait is one fetch from another site, and not a convoy. A cart has three
chances to need one, so its p99 corresponds to the p99.67 of single holds, which is 109 ms.

## A wrong guess

Rewriting the cart's record for each returned item looked harmless. With 16 names of 255 bytes it wrote 138 KB for one expiry, and 4,000 such
holds made their shard refuse other requests for over 20 s. Now only the last item rewrites the record, and each waiting item takes a parking
slot. The same holds then expired within 4 s, which still missed the limit of 2 s. There were two causes.

**Round trips.** The slots hold 373 such carts, and each group waited for its own invalidation. In the simulator, which charges no CPU time, eleven groups took
1.75 s at a round trip of 150 ms. More slots would make a batch of tens of MB. Instead, a broker that invalidates 128 items of carts lowers its floor by 16 times
their units, and keeps it there while items keep arriving. That alone gave 0.46 s.

**Bytes.** Each handoff wrote and deleted a row whose key had the id and the pool's name, each item rewrote the intent, and the record had every name twice. Handoffs
are now entries of the intent, which is written once per batch, and only the header has the names. Without handoffs, an expiry went from 21 KB to under 16.

With real processes, in alternating runs, the last hold expired after 2.66, 2.90 and 2.55 s before both changes, and 1.70, 1.73 and 1.75 s after them. Of the shard's
other grants, 7 of 97 and then 4 of 78 got `503`. On a machine that other work saturated it took 2.4 to 2.6 s, against 3.3 to over 5 s. The rest is the leader's copying of bytes.

## Smaller decisions

- A release without an `id` has one implicit id for each `pool`. With one for the whole cart, releasing a second item would be a conflict.
- A cart outlives a deleted pool, because its other units must still return. It cannot be confirmed while it has units of that pool.
- An extension's refusal is saved, since the state that explains it can change from `confirmed` to `released`.
- An expiry checks again that the hold is due. One that waited for a slot could otherwise end a hold that was extended after the clock went back.
