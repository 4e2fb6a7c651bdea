# One stream per pair of shards

The design of the new escrow core. [The specification](../spec/streams.md) has its rules, and [shard-stream-model.md](shard-stream-model.md) what the model changed.
The stream between clients and nodes is [another one](stream-protocol.md). The figures here come from throwaway prototypes against `443e1dfa`, which are not in the repository.

## Problem

At a million attempts a second on 200 machines, the p99 wait with seats was 102 s against a goal of 0.3 ([where-the-time-goes.md](where-the-time-goes.md)).
Every pool had its own leases, retries and timers, so the cost followed pools times time. A response took 2.8 rebalancing messages, and each recomputed a cold account of 6.5 KB in 22 objects.
After tuning, the protocol still cost 26 µs per response, where the target leaves it 5. Ordinary traffic found cliffs too: a full parent with steady expiries had a p99 of 3 s, and a million expiries took 18 s.

## Options

| Option | Lines (guess) | Chance of landing (guess) | Verdict |
| --- | --- | --- | --- |
| Keep the protocol, on streams and with a flat layout | 3,500 rewritten | 75% | The allocator uses 54 members of `broker.Pool` and `proof.Pool`, so a flat layout rewrites both anyway. It needs four of the six amendments below. Seats would be a second protocol, and four known handoff bugs would stay |
| A first version: streams and standing floors, without hand-offs, matches or members' leases | | | Simple, but the burst's p99 was 419 to 428 ms, and releases into sold-out pools took 609 to 769 |
| **Streams with matches, slots and hand-offs** | 4,900 deleted, 2,200 adapted, 3,500 new | 65 to 85% | Chosen |

The gain is simplicity as much as speed: pool advances and peer messages were 43 of the untuned 159 µs per response, so the rest of the node must get cheaper too.

## The simulation

A simulator of the protocol alone ran 200 shards in five sites, 30 to 150 ms apart. Commits took 8 ms (p99 31), and work took no time. Waits are p99 in ms, and ranges cover three seeds.
"Before" is the product's simulator with commits of 12 ms (p99 21), or * real processes, so it is not like for like. The first version spread ids over 40 shards.

| Workload | Before | First version | Chosen |
| --- | --- | --- | --- |
| Full burst: with seats | | 419–428 | 196–198 |
| `sold_out` | | 769–932 | 297–370 |
| Hot seats sold; hot add-ons, % | | 99.48–99.52; 99.35–99.60 | 99.71–99.76; 99.56–99.61 |
| Records; bytes per response | | 1.84; 48 | 1.3; 33 |
| Ten shows: with seats | 229 | 401–433 | 189–197 |
| `sold_out` | 216 | 409–569 | 257–275 |
| Sold, %; records per response | 98.8; 2.95 | 99.6–99.7; 1.9 | 99.8; 1.5 |
| Churn, 20 seeds: with seats | 90 | 142–155 | 54–66 |
| Releases | 258 | 609–629 | 269–309 |
| Granted, mean % | 99.4, with 4 ms commits | 99.1 | 100.0 |
| Remote buyers: with seats; releases | 22; 257 | 182–184; 763–769 | 51–58; 209–225 |
| Sold-out sections: attempts; refunds | 389; 420* | | 186–191; 497–499 |
| The same under a full parent | 6,554; 2,687* | | 300–309; 921–943 |
| A full quota with expiries: attempts | 1,612–4,468* | | 52–56 |
| Records per refusal of a choice among 8; 32 options | 7.2; 18.1 | | 0.01; 0.03, and 8; 22 beside 2,000 refunds/s |
| The last of a million expiries, s late; records per expiry | 15.9; 2.3 | | 2.3; 0.002, at an assumed 14 µs each |

An oracle with one true counter per pool found no oversell, false `sold_out` or leak in 187 runs with failovers, loss and cuts, and caught eight seeded bugs.
With a failover every 2 s, the burst waited 260 ms. Beside a broker without a quorum, the longest release took 2.5 s.
Availability totals on the same streams cost 1.8 more records and 13 more bytes per response, and were at most 236 ms old.

### What each rule gains

Each row removes one rule. Unnamed figures are waits with seats. A pool is *exhausted* for 1.5 s after its known free units were fewer than 6 plus the waiting ones. There, a return that would break a floor is *deferred*.

| Rule | With → without |
| --- | --- |
| **Early output.** Only responses, totals and raised floors wait for a commit | Burst 196 → 229; churn 55 → 64 |
| **Match.** One entry applies subsets of the first 16 deferred returns and waiting requests, with equal sums | Burst 196 → 230; churn 55 → 411 |
| **Delay.** Within 250 ms of a deferred return, a refusal waits 20 ms for a match | Churn grants 100.27 → 97.05%; quota 100.00 → 87.50% |
| **Slots.** Deferred returns lower floors every 600 ms of the wall clock, after up to 300 ms of waiting for a match | Ten shows 197 → 2,520; churn 55 → 3,020 |
| **Quiet start.** A broker that has seen no demand for 1.5 s skips the slot | Hot sales 99.71 → 99.61%; churn releases 273 → 465 |
| **Deadline.** A release of one pool at a broker skips the slot after 300 ms | Releases: sections 497 → 877; choices 513 → 909 |
| **Hand-off** to a peer whose recent demand exceeds 16 units and four times the home's | Remote 58 → 404; sections 201 → 217; nothing in the burst or churn |
| **Queries.** A choice asks for all options' bounds at once | 32 options 669 → 927 |
| **Parallel carts.** A site's deficit includes carts that still wait for an earlier pool | Burst 196 → 218; but the full parent 321 → 258 |
| **Split.** A short broker gives each demanding member an equal part | Burst 196 → 207; hot add-ons 99.61 → 98.12% |
| **Gather.** Members of an exhausted pool send their spare units to the broker | Burst 196 → 205 |
| **Ask all** sites at once for a deficit above 32 | Burst 196 → 199 |

The last four paid only on the burst, so each stays only if it pays on real processes.

### What failed

- **Deadlines instead of wall-clock slots:** 602 ms against 221. Release deadlines at members caused 13,175 timeouts.
- **Slots of 400 ms:** 243 against 214. Those of 800 ms gave 189, but later expiries.
- **Always asking all sites:** 219 against 208.
- **Fetching add-ons to a cart's member:** `sold_out` 1,151 against 640.
- **No gain:** donors that keep units for themselves, larger prefetches, and 2 ms instead of 4 between packets.
- **An estimated `503` beside a silent shard**, after 300 ms with too few known units. In the burst, 2,456 of 1.9 million (0.13%) came although units were reachable, which breaks the guarantee of progress. The rule must be exact.

### What stays worse

- `sold_out` in the burst, remote buyers, and releases in churn and sections. Churn's median request takes 22 ms against 13.
- A member without a quorum turns refusals of the pools that it has sold into `503`. Its reported counts used to stay at the broker. Imitating that in the old code failed none of 652 simulator tests.
- Ids spread over 40 shards on a sold-out pool: churn grants 95% and waits 391 to 436 ms, and the burst waits 223, with 93 timeouts.
- Choices wait 448 to 619 ms in a sell-out, and up to 680 with refunds. The burst's expiries are 809 ms late.
- Slots need wall clocks that agree within a small part of 600 ms, for progress only.

## Fitting it to the product

A review of the first version against the product's features found that it would stall large failovers, block returns and refuse falsely. Six amendments followed.

| Amendment | Evidence |
| --- | --- |
| No snapshots: a new session clears the views, and floors are queried | One broker's snapshot of 1,000,000 pools took 0.16 s on 200 shards, but 2.6 s, 34 MB of packets and 371 MB of heap on 15. For 130,000 pools it took 0.02 and 0.26 s. Such work [once caused election storms](failover-with-large-state.md) |
| A lease must not overtake a queued record | Spin: a packet with room for one pool renewed the lease of another's stale floor |
| Members' floors are leased too, for 0.5 s | Otherwise a stopped broker blocks its members' returns without limit. Imitating that failed three simulator tests. With both leases, a return ends within 1.8 s |
| A new leader waits for holders that its configuration lacks | Spin: it saw "every other broker" acknowledge while an added site held a lease |
| Sessions go idle | 247 simulator tests require a silent idle cluster, and on 1,000 nodes a broker can have 800 remote peers |
| The origin's floor is explicit, or absent | Spin: assuming the created limit refuses falsely after a raise |

Three more wrong guesses concerned stored data and the order of work:

- **`Allocated` less the handoff totals and the limit is not the count** after a full stop. It overcounts open and detached handoffs, and gave a false bound in 43,018 of 210,239 committed states.
  With those subtracted too, no bound was false. Before subtracting the open ones, the result equalled the grant records in all 14,050 pool rows checked.
- **Keeping `RetiredCount`** made 27 counts negative outside the origin, so a fence now changes the count.
- **Forking at the engine's interface** would copy about 5,000 unrelated lines. The seam is inside the allocator, where acquisitions and returns have about twelve call sites.
  About 1,956 tests are independent of the protocol, at most 125 assert its waits or messages, and 96 test deleted mechanisms. Imitating slots alone failed 16 of 669 simulator tests.
