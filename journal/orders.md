# Parents, amendments and choices

## The problem

A trial as the seller of a seated tour failed in three ways. A grant that omitted the venue's pool sold 8 seats in a venue of 4. An upgrade at a full venue got `sold_out`, and a refund
took a call per pool, between which a crash left the pools disagreeing. Finding any section with four seats took a call and an id per guess.

## One mechanism

All three are a signed number of units per pool. The positive ones wait as a [cart](carts.md), and the negative ones return under its intent, so leases, handoffs and transfers are unchanged.
The allocator gained one primitive: a parked call can *restart*. That happens when a shard learns of a parent, when a hold becomes due under its amendment, and when a choice has a better option.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a shard know the parent? | It is part of the `Sale`, which already accompanies the first rights | A broadcast at the creation gives every shard a row for every section, and proves nothing during a cut |
| Where are the new fields of a record? | In a second array, only if it is needed. A plain grant's record has not grown | Fields of `Item` cost every cart 3 bytes for each |
| How does a new incarnation finish a partial return? | The record has the units that each item must return, and its item events have their own key | A record for the intent, as first designed, needs an end marker, and an order against the latest version of the grant. Rewriting the record for each item is quadratic: about 1 MB for 48 |
| How does a parent's origin forget its children? | It does not: a row for each stays, like a tombstone | Deleting them with the parent makes one log entry as large as all their names |
| In which order are amendments imported? | All additions first, since an import needs no free units | A search for a feasible order can end an order too early, by an amendment that removes all |
| What does a shard without rights name in `sold_out`? | The origin's floor says that the pool is a child | A member `pool` in every refusal changes the replays of earlier releases |

A child's `--assume-sold` grant counts in no ancestor. Each pool has its own surplus, so counting it twice made a deficit by arithmetic.

## The wait of a choice

Simulator, three sites 150 ms apart, eight sections of 200 seats that sell out in 3 s, 40 seeds of 1,000 calls. The figures are the p90 and p99 of all calls. A single seed's p99 ranges from 202 to 598 ms.

| Variant | Ids at the first pool's broker | Hashed ids |
| --- | --- | --- |
| Bounds of all pools at once, wait of 250 ms (chosen) | 169, 300 ms | 163, 289 ms |
| The same, wait of 200 ms | 168, 307 ms | 166, 297 ms |
| Also fetch the next pool's units, 250 ms | 206, 299 ms | 224, 306 ms |
| The same, 200 ms | 201, 259 ms | 208, 289 ms |

The tail is a call that learns after one round trip that its pool is empty, and then finds the next one's units in other sites. A shorter wait does not help, because the shard has nothing to take.
Fetching the next pool's units looked like a gain of 47 ms over eight seeds. Over 40 it raised the p90, and gained only together with a wait that leaves the preferred pool's units 50 ms to spare.
It is in the commit "Fetch the next option's units while a choice waits", and was removed.

`TestChoicesSellEverySeat` first bounded the p99 by two round trips, and from that commit only the p90. In 60 seeds of a model-labelled review, the p99 exceeded that bound in 29. The p95 was at most 276 ms, and
the longest wait 764. The test then bounded those two, by 300 ms and 1 s.

A larger sample showed that a seed's p95 also exceeds 300 ms: in 7 of 400 seeds before the queries for a sale, and in 12 of 1,501 after them. Unrelated changes moved seed 1 into that tail, where
calls wait 400 ms for a section's last units while later sections have many. Two attempts to leave such a section after `ChoiceWaitTime` made no clear difference: 7 and 19 of 1,501.
The bound of 1 s stays for each seed. The first replacement bounded only the mean p95 of 16 seeds, by 250 ms. A model that reviewed it found it looser: it missed a growth in a minority of seeds, and ran only with the long tests.

That review ran seeds 0 to 399 on both builds. The mean p95 was 224 ms on `121a5fa5` and 214 after the changes, each with a standard error of 2, and 7 and 2 seeds exceeded 300 ms.
`TestChoicesBoundTheirP95Wait` keeps the mean's bound, and allows one of 32 seeds above 300 ms and none above 450. If 1% of seeds or more exceed 300 ms, it fails more often than the bound for each of four seeds did:
4.1% against 3.9% at that rate, and 48% against 19% at 5%. The short run bounds seed 0 by 300 ms, as before.

## The cost to plain grants

`onsale-15`, cut to 7 s, three alternating runs: p99 4.83, 6.11 and 6.05 ms before, and 5.18, 6.30 and 5.63 after; 816, 865 and 872 µs of CPU per response before, and 815, 859 and 849 after.
Of 14 simulator seeds without these features, 13 gave the same responses at the same times. The other one's trace first differs in the size of a record log, since a `Sale` has grown by a byte.

## Mistakes

- The model of parents failed at first. Its release step gave a child's unit to a shard without the parent, which the real handoff does not do.
- A granted choice was a plain record. It outlives a deleted chosen pool, whose expiry then failed for ever. One of the first 50 random seeds found that, and the record is now a cart.
- An unanswered amendment with additions was left out of a settlement. A later response could then show seats that the order lacked. The import now applies it, or refuses the file.
- The history checker assumes that an id's units only fall. Runs with these features have a checker of their own, which compares final states and not intervals. The load generator instead converts each call to grants and releases of single pools.
