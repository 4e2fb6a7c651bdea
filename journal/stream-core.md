# Building the stream protocol beside the old core

[shard-streams.md](shard-streams.md) chose the protocol from a prototype, and [the specification](../spec/streams.md) has its safety rules. This entry has what changed when it met the product,
and the reasons for its constants. The build tag `streams` selects it. Without the tag, nodes run the per-pool leases.

Unless a row says otherwise, each figure is one run of the simulator with one seed, in which work takes no time. They rank the options, and small differences mean nothing.

## The seam

| Option | Verdict |
| --- | --- |
| A second allocator behind the engine's interface | It would copy about 5,000 lines of validation, replays, holds, events and recovery |
| A Go interface inside the allocator | Built first. Each call then escaped to the heap, which cost the old core an allocation per call too |
| **A type alias that a build tag selects** | Chosen. The whole simulator suite runs against either core, and the alias goes with the old one |

`core` knows no ids, records or responses. It gets a `Request` with options and items, or a return with items, and says when the ledger may apply it. So grants, carts, choices, additions and decreases have one admission path, where the old core has four.
A call waits for its pool's account before it enters the core, which removed every "not yet known" state from the queues except that of a choice's options.

## Where it departs from the design

| Design | Built | Why |
| --- | --- | --- |
| Handles for pools on the wire | Names | A handle needs a table per session, which a reset must rebuild |
| Resend a lost packet | A gap rewinds the stream, and each later link sends its **latest** record | No packet is stored, and only heartbeats need a timer |
| Only a confirmed leader sends | Any leader sends, but echoes and acknowledges only what arrived within its tenure | The first rule never sends once commits take over 94 ms |
| A new leader waits for sites that its configuration lacks | One logged **holder row** per peer, for all pools | It records the fact instead of inferring it, and a leader without holders waits for nothing |
| Standing floors in every exhausted pool | Floors only in response to a standing query | After a failover, nothing is sent for pools that nobody asks about |
| An estimated `503` beside a silent shard | Exact: every reachable source reports again after the shortage began, with its units in flight | The estimate refused 0.13% of the burst although units were reachable |
| Hand-offs | **Not built** | Without them only the origin's count is negative, a missing floor counts as 0, and a fence changes no count. The cost is in "What got worse" |
| Overdue holds leave the floors | **Not built** | A `sold_out` can count a hold whose expiry waits for its slot |

## Records per response

The burst's hot show, with 8 shards per site:

| Version | p99 with seats, ms | Records per response | Sold, % |
| --- | --- | --- | --- |
| The old core | 245.7 | 6.73 | 99.90 |
| Streams | 182.3 | 2.61 | 99.84 |
| Coarse reports while other sites have enough, and receipts that wait for another record | 179 | 2.46 | 99.93 |

On every hundredth pool of the burst, the old core had 196.7 ms, 4.73 messages and 99.99%, and the second row had 159.1 ms, 2.18 and 99.86%. Refusals took 172 and 169 ms. These runs precede the ranks below; a later one had 159.5 ms, 2.14 and 99.75%.
Of those 2.14, exact floors for other sites are 0.61, since each change in an exhausted pool goes to four sites. Starting and ending queries takes about 0.4, and demands 0.35. The target is 1.5.

## The last units of carts

A cart waits in all its pools at once. In `cart-churn`, where carts compete for released units of several sold-out pools, the first version was four times slower than the old core.
Each pool sent its units to its own oldest request, so they met nowhere. The p99 with seats, in ms:

| Version | Ids that name the pool | Hashed ids |
| --- | --- | --- |
| The old core | 426 | 496 |
| Ranks by arrival time; only a starving request takes reserved units | 1,812 | 2,235 |
| Any earlier demand takes reserved units | 1,974 | 2,646 |
| **A rank is a slot, a rotating site and a shard**, so all pools send to one shard | 1,171 | 1,247 |
| A request that the shard's units can complete takes them from incomplete ones | 897 | 1,952 |
| **A refuted request that waits for a match draws no units** (kept) | 1,031 | 913 |
| Tried: expect a match only after one has happened | 890 | 1,128 |
| Tried: no preference for a member's request that can complete | 949 | 1,062 |
| Tried: slots of 750 ms | 1,084 | 1,261 |
| Tried: no delay before a refusal | 832 | 1,016 |

The last row made `resale-churn` worse, at 190 ms against 151, with 21,474 lowerings against 8,400. Removing the deadline of releases changed nothing.
The wrong guess was that arrival order is fair and therefore fast. Each pool's oldest request differs, and has often ended by the time that the units arrive.

## Returns into a sold-out pool

`resale-churn` releases nine in ten grants again. The first version's releases took 554 ms at the p99, twice the prototype's. A log of every lowering showed why: nearly all late ones were at members.
The pools had been spread while they had units, so a tenth of the grants lived at members, and once a pool was scarce no request came there to match. The prototype had sent every id to a broker.

| Change, each on top of the last | Releases | With seats | Lowerings | `onsale-15`, with seats |
| --- | --- | --- | --- | --- |
| None | 554 | 151 | 8,400 | |
| **A pool that one shard's requests would sell out in half a minute is not spread** | 362 | 142 | 3,456 | 23 |
| At most 16 refusals of a pool wait for a match, and the oldest leaves first | 366 | 143 | 3,394 | 15 |
| At most 4 (it granted 1.7% fewer) | 388 | 145 | 3,512 | 6 |
| **At most 8** (0.4% fewer) | 362 | 142 | 3,497 | 9 |
| **A return behind an earlier lowering may still match** | 357 | 135 | 1,740 | |

The delay of refusals was meant for quiet pools, but in a hot one with steady releases it held every refusal for 20 ms. The old core's figure for `onsale-15` is 5.

## What got worse

| Workload, p99 in ms | Old | Streams | Cause |
| --- | --- | --- | --- |
| `resale-churn`: with seats; releases | 71; 242 | 135; 357 | A member's returns wait for a slot. It sends 0.20 records per response, against 2.33 |
| The same with hashed ids | 96; 287 | 151; 452 | |
| `moving-hot-spot`: with seats; releases | 6; 159 | 10; 464 | No hand-offs |
| `remote-releases`: with seats; releases | 5; 200 | 199; 651 | No hand-offs. The prototype had 58 with them, and 404 without |
| `cart-churn`: with seats; releases | 426; 883 | 892; 1,131 | Above |
| `opening-during-cut`: the median `503` | 0 | 328 | It is exact, so it waits for new reports |
| `regional-hour`: flushes per response, at 3 responses/s | 15 | 35 to 40 | Probably holder rows and lease confirmations of sessions that wake and go idle |

A broker's `core.Pool` takes 416 bytes and each link 256, beside the ledger's 408 and 144. With four links that is 2.4 KB by the sizes of the structures, against 6.5 KB before and a target of 1.

The first four rows have one cause: a return cannot travel to the requests. The modelled hand-offs join only brokers, so they would fix two. A hand-off from a member to its broker needs a model first.

The switch also needs the conversion of stored hand-offs. Until then a tagged build must not open a directory of the other core: it would count handed units twice.
`c2b59ab3` passed 1,300 seeds over all variants, of the 2,000 that the switch needs. [Real processes](stream-core-on-processes.md) have their own entry.
[streams_excluded.txt](../internal/testing/sim/testdata/streams_excluded.txt) lists each test of the simulator's default run that it does not pass, with the reason. The long tests have not all run: of those, `TestCartsAndReleasesOfSoldOutPoolsFinishInTime`, `TestMessagesPerResponseDoNotGrowWithTheCluster` and `TestExtensionRacesExpiry` fail. The allocator's unit tests still assume the old core.

## Constants

| Constant | Value | Reason |
| --- | --- | --- |
| Slot | 600 ms | A lowering, the transfer of its units and the next floors take three round trips. The prototype lost with 400, and 750 gained nothing here |
| Wait for a match; refusal delay; its window | 300; 20; 250 ms | The prototype's. The table above shows the delay's cost and gain |
| Smallest query | 6 units | The largest ordinary quantity, so that a query rarely changes. Larger ones round up to a power of two |
| Interest; urgency | 3 s; 1.5 s | Floors stand between the requests of a quiet sold-out pool, and an idle cluster still falls silent. Not tuned |
| Starvation | 600 ms | One slot: a request that has missed a whole slot's units keeps all that arrive |
| Half-life of activity; smallest stock; a member's share | 250 ms; 8 units; 1/8 | About two round trips of demand at a broker, and one commit's at a member. Not tuned |

## Bugs on the way

- **Two shards of one node responded to each other for ever** within one iteration, since local packets had no interval. They now have 50 µs.
- **Heartbeats kept each other awake** when the round trip exceeded their interval, so a cluster never fell silent.
- **Units stayed in flight** when their receiver failed over before its credit committed: the packet was delivered, and the sender's session went idle. A link that awaits a receipt now keeps it awake.
- **A renewed query never got its response** if the source had missed the end of the last one, so a choice in a cut probed its options one at a time and timed out. A standing report now counts at once.
- **Two starving carts each kept the unit that the other lacked.** A preemption during a scan left the queue's smallest quantity too high, so no demand was sent. One of 700 seeds over all variants found it.
  Another of those (5593, `raft`, at `1cc1c2bb`) got `home_unreachable` 2.06 s after a heal that needed a vouch. That is outside the core, and not diagnosed.
- **A match never looked past the first 64 requests**, so returns that fitted later ones waited for their slot.
- [A review](stream-review.md) found two more. The model found another two before the code ran: [a deposed member ended a lowering, and a new incarnation acknowledged for its predecessor](shard-stream-model.md).
