# The record on-sale

The brief's peak had 400 large pools, ids from the client and no reads. The new target is 1,000,000 holds and as many reads a second on 200 two-core
nodes, over 130,000 pools that sell out. Its workloads were written and committed before any run, and before their author read the rebalancing code.

## What the target left open

| Question | Choice | Reason |
| --- | --- | --- |
| A show's 325 pools | A floor of 10,000; 322 sections of 250, 150 or 67; add-ons of 10,000 and 5,000 | 60,000 seats a show, 24 million in all |
| Which pool and show | By limit, with a skew of 0.2; shows by a skew of 0.8 | The floor gets a third. 56,009 pools reach 80% |
| "One show at a time" | The 40 least popular shows in turn, 0.75 s each, always from the first site | That site then has 52% of all traffic |
| Holds in the 30 s burst | 10 s, confirmed after 1 to 8 s | With 10 minutes, no confirm or expiry would fall in the run |
| "Pools under 80% allocated" | Those that stay so, and for a cart all its pools | The report also has the attempts whose pools are under 80% at their arrival |
| Fewer nodes | Fewer shows, with the same limits | Smaller limits would make every section a last-seat problem |

Of the burst's 30.0 million attempts, the ideal counter grants 9.5 million, and 2.6 million are on ordinary pools. The generator also reads every expired hold once.

## The tools broke first

| Symptom | Cause | Change |
| --- | --- | --- |
| At 25,000 reads/s the generator stood still for 60 s | A goroutine and a `net/http` call for each read, up to 50,000 at once | A fixed number of connections per node |
| At 75,000 attempts/s it used 20 cores and never finished, in three of four runs on an idle machine | Probably a convoy: up to 100,000 tries took the dispatcher's mutex | Tries leave their results in 16 queues, which the dispatcher drains |
| A fifth of its CPU time went to growing stacks | A new goroutine for each request | Idle goroutines are reused |
| Each part drew every part's reads, twice | 1.8 billion draws in the 30-minute run | Each part is a Poisson process of its own |
| The checker kept every status | Rounding to 50 ms merges few with 130,000 pools | It keeps an even sample of a million, with exact times |
| The merge sorted every pool again for each part | | It sorts once. 48 synthetic records of the burst take 270 MB, 41 s and 7 GB |

These changes were not measured one by one. Two of them had faults of their own: idle goroutines never ended, so each stall lengthened the next garbage
collection, and a run whose reads were still queued at its timeout never stopped. That, and not the convoy, may be why those three runs never finished.

## Creating 130,000 pools over TLS

The rehearsal on loopback created 85 to 140 pools a second on two busy cores, and the client used six to nine times a node's CPU, half of it in TLS handshakes.
The first guess was that 200 calls queued for a client's 96 connections and timed out. With 64 calls per client nothing changed.

Each call that lasts beyond the probe interval probed its node by itself. A probe needs a connection, and closed it when its call ended first. The handshakes
slowed every call, so more of them probed. Calls now share one probe per node, which outlasts them. The same cores then created 1,070 pools a second.

## The simulator

Work takes no time here, so these are the protocol's waits, in ms. A confirm, with a p99 of 8, is the floor. One run each, without reads or faults.
The first three rows scale the workload down. The others take every 40th or 100th show of the full one, as `BenchmarkRecordBurst` does now.

| Shows; shards per site; ids | Ordinary p99 | With seats, p99 | `sold_out` p99 | Sales, % | Messages per response |
| --- | --- | --- | --- | --- | --- |
| 10; 3; computed | 9.8 | 164 | 161 | 99.95 | 3.1 |
| 10; 40; computed | 12.1 | 172 | 162 | 99.63 | 3.6 |
| 4; 40; plain | 75 | 219 | 218 | 99.72 | 9.0 |
| Every 40th, one of them hot; 3; computed | 8.9 | 189 | 171 | 99.30 | 2.3 |
| Every 100th, none hot; 3; computed | 8.1 | 162 | 195 | 99.95 | 3.7 |

The ordinary p99 is near a step: 0.1 to 1% of those attempts wait for another site, and a run with five shows had 42.

**The hot show misses the sales target, in its add-ons.** Alone on 40 shards per site, it sold 99.7% of the ideal counter's seats, but 58% of its add-ons. The counter sells out
in 54 ms. A cart needs the add-on's rights from another site and then from another broker, and meanwhile later single requests take its section's seats: the p50 of carts with
seats is 135 ms, and that of single requests 51. A cart's claim becomes exclusive only after an epoch. [A reservation of the cart's seats](small-pool-policy.md#a-hot-shows-add-ons) repaired that in a prototype.
That run also visited 26 million waiters for 329,000 requests, since each advance of a pool scans all of its own.

## Real processes

`record-burst-15` with its reads, through four Go clients per site, without TLS or faults, on an otherwise idle 32-core machine. Each node has two threads. The target's load per node is
75,000 attempts/s. One run each, with waits in ms. The host withheld 143, 33, 13 and 23 CPU-seconds.

| Attempts/s | Ordinary p50; p99 | With seats, p99 | `sold_out` p99 | Sales, % | Per response: CPU in µs; packets; fsyncs | Busiest node, cores | Generator's lag, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15,000 | 7.5; 45 | 180 | 168 | 99.99 | 744; 3.5; 1.02 | 1.2 | 5 |
| 30,000 | 6.3; 59 | 178 | 166 | 99.95 | 466; 2.5; 0.70 | 1.4 | 10 |
| 50,000 | 10.5; 203 | 247 | 266 | 100.11 | 300; 1.5; 0.39 | 1.5 | 150 |
| 75,000 | Stopped before its report | 60 to 160 a second, then 350 to 1,400 once holds expired | | | | | |

A node uses about a core at any of these rates, since its batches shrink to fill the time. The waits of ordinary attempts have two parts. Their p99 is 12 to 25 in the first seconds, from
the commit path. It then rises to 70 to 90, as over 1% of them need another site: at 80%, a section of 150 has six seats in each site, and an order takes up to six.

A second series, whose figures are in [the performance page](../docs/performance.md#the-record-on-sale), ended the generator's idle goroutines. Its lag at 50,000 attempts/s fell from 150 to 9 and 19 ms, and the
ordinary p99 from 203 to 91 and 95. The nodes changed too: they still varied their thread count with the load, which was then removed, and may explain the p99 of 600 ms in the first two seconds at 75,000.
The host withheld 5 to 81 CPU-seconds per run. A response at 75,000 costs 197 µs, and the slow seconds are those in which holds begin to expire.

**The 30-minute part has no valid waits at its full load.** It ran without reads, on a machine with a load average of 230. At the target's 7,500 attempts/s on 15 nodes, each got a fifth of a core, and the run was stopped after
13 minutes, 78 failures and 5.2 million attempts. The data directories then held 2.9 GB in all and up to 346 MB each, and a node had up to 263 MB resident. Restarted nodes led a shard again 3 to 5.5 s after they began to serve.
One change of an off-site copy's holder copied a whole log of 60 MB again.

At 1,000 attempts/s on four shows, on the same busy machine, the whole 30 minutes and the expiry of their holds passed every check, with 228 failures. The p99 was 453 with seats and 412 for `sold_out`, and the
p99.9 of all attempts 778. Sales were 100.10%. No pool stays under 80% for that long. A data directory ended with up to 160 MB, a node had up to 122 MB resident, and a response cost 8.3 rebalancing messages.

With all 130,000 pools and reads, 15 nodes on two shared cores were overloaded and had 99 elections. An audit still took 21 s. The checker reported 54 violations. The three that were examined
were holds that a read still showed as held over 2 s after their time.

## Where the work is

A response of the last row costs 6.1 advances of a pool and 3.3 row writes. Between sites it costs 0.81 demands, 0.65 transfer messages, 0.47 lease requests,
0.88 leases, 0.21 acknowledgements and 0.18 placement messages. A section gets one or two attempts a second in each site, so few attempts share a lease or a transfer.
The profile of a real node is flat, and mostly cache misses: 27% advances pools, 21% is system calls, and 11% applies committed rows. [Later work](escrow-cpu.md) reduced the first and the last.

| Tried in the simulator, and not kept | Messages per response | Cost |
| --- | --- | --- |
| Nothing | 3.66 | |
| No prefetch by a site that would keep under 8 units | 3.50 | p90 with seats from 30 to 40 ms |
| No prefetch in pools of under 320 units | 3.45 | The same |
| No placement rounds in those pools | 3.54 | None seen without cuts |

Saving the list of lease holders lazily would remove at most 8% of the row writes. It was not built. Nor was a delay of a few milliseconds for the packets between sites, which would let more pools share each.

## Questions that only separate machines can answer

1. **The p99 over the floor.** Here 15 nodes share one disk, one 32 MB cache and the generator's cores, and the work is mostly cache misses.
2. **Whether the hot site keeps up.** On 15 nodes a show is hot for 10 s. On 200 it gets 400,000 attempts/s, sells out in 54 ms, and its floor's ids name six shards.
3. **The cost of 40 shards per site.** A cart's add-on is then nearly always at another broker, and batches are smaller. The simulator needed ten times the fsyncs, at a 40th of the load.
4. **Whether the read tables keep up** with 130,000 changing pools and 200 followers, and what a million TLS requests a second cost on a real network.
5. **The p99.9 under failures.** One node of 15 is a third of its site. One of 200 is a 40th.

## Separate machines

200 two-core and 24 eight-core virtual machines ran `bd2e12b3` for 20 minutes, with one cluster for all runs. [The manual](../docs/performance.md#the-record-on-sale) has five of the six. In their order, with waits in ms:

| Run | Attempts/s; reads/s | Pools in the cluster | Ordinary p99: all; hot site | Elections | Packets; fsyncs per response | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 100,000; 100,000 | 13,000 | 782; 2,638 | 190 | 3.2; 0.84 | **Fails "no false sold_out"** |
| 2 | 100,000; 0 | 26,000 | 156; 113 | 16 | 3.4; 1.10 | Passes |
| 3 | 100,000; 100,000 | 52,000 | 713; 4,014 | 186 | 3.2; 0.87 | Passes, with late expiries allowed |
| 4 | 100,000; 0, with failures | 52,000 | 133; 131 | 30 | 3.4; 1.09 | The same |
| 5 | 300,000; 0 | 221,000 | 2,081; 5,439 | 101 | 1.5; 0.30 | The same |
| 6 | 1,000,000; 0 | 221,000 | 69,206; 79,692 | 176 | 0.55; 0.08 | The same, for 33 million ids |

**The failure of run 1 is probably a late expiry, and that is not proven.** Without faults the checker takes each hold for expired 2 s after its time. It reported seven refusals of one floor between 16.1 and 16.4 s,
while at least 2 of its 10,000 seats had to be free. That bound was met only by such assumed expiries or by reads, which the summaries do not tell apart. By the acknowledged grants, 18 seats were missing from 15.2 to 16.5 s and were
sold again by 18.4 s, and tries got `rights_unreachable` from 15 to 17 s. That fits a shard or a broker that was stalled for over 2 s. Run 3 repeated the load with late expiries allowed, and passed.
[Later attempts](late-expiry-or-false-refusal.md) reproduced that signature with pauses, and found no false refusal.

The answers to the questions:

1. In run 2 the hot site's ordinary p99 was 1.5 times the floor's, which was 72 to 126 by load machine and 76 in the median. Both mostly measure the hosts: the network's tunnel also took about half as much CPU as the node.
2. The hot site does not keep up. At the full load its last call ended after 104 s, and those of the other sites after 54 to 63. The cluster recovered by itself.
3. A response costs 657 µs at 500 attempts/s per node, and 186 at saturation. In one node's profile of run 2, system calls had 33%, the advance of pools 16%, and applying entries 8%.
4. The read tables do not keep up even at a tenth. Nine of the hot site's 40 nodes had become [aggregators](availability-tables.md), and spent 18 to 50% of their CPU on pages.
5. With one machine failing every 10 s, the p99.9 was 774.

Creating 130,000 pools took 126 s from one machine, and auditing them 64 s.

## Questions for the second round of separate machines

A smaller cluster answers the first three: 40 nodes in the hot site and 10 in each other, which gives all of them about the same load.

1. Where does a saturated node of a 40-shard site spend its time? On one machine, 15 nodes share one cache and have three shards per site.
2. Do reads still delay buyers, now that the aggregators no longer multiply?
3. Does an acknowledged write survive a real loss of unsynced data, at full load?
4. At full size, on the tuned build: which rate meets the waits, how long does a destroyed site take to recover, and what do the shop's own ids cost on 1,000 nodes?

### Answers from 80 machines

Two such clusters ran for 13 minutes each, on other hosts, so only runs of one cluster compare. Each row is one run at 100,000 attempts/s unless it says otherwise, with waits in ms. All passed the checks.

| Cluster; build | Reads/s | Ordinary p99 | With seats, p99 | Hot site's confirms: p50; p99 | Packets; fsyncs per response | Elections |
| --- | --- | --- | --- | --- | --- | --- |
| 1; `1c12b4f3` | 0 | 375 | 647 | 18; 60 | 1.51; 0.35 | 19 |
| 1; the same | 100,000 | 6,881 | 6,750 | | 1.26; 0.29 | 76 |
| 1; the same at 300,000 attempts/s | 0 | 24,379 | 24,904 | | 0.46; 0.10 | 74 |
| 2; `e755cfbe`, with [cheaper allocators](escrow-cpu.md) and [relayed tables](availability-tables.md), twice | 0 | 109, 117 | 293, 303 | 12; 40 and 13; 77 | 1.82; 0.45 | 0 |
| 2; the same, pacing flushes only above 85% of the CPU instead of 40% | 0 | 104 | 293 | 11; 47 | 2.25; 0.85 | 0 |
| 2; `e755cfbe` with a deferred third copy and coalesced frames between sites | 0 | 88 | 272 | 12; 42 | 1.38; 0.51 | 4 |
| 2; `e755cfbe`, twice | 100,000 | 148, 162 | 371, 397 | 16; 55 and 18; 73 | 1.65; 0.39 | 0, 12 |

1. **The event loop saturates, not the machine.** At 300,000/s, 20 to 29% of the four profiled machines' CPU time was idle. In one of them the loop took about 200 µs per attempt: 61% in the allocators, 17% in applying rows and 16% in events.
   The floor on cluster 1 had a p50 of 7 and a p99 of 21. The guess that flush pacing caused the rest of a confirm's wait was wrong: pacing less doubled the fsyncs and gained nothing.
2. **Reads still stopped sales**, so the first fix of the aggregators was not enough. Six of the hot site's nodes spent 20 to 53% of their CPU time on tables. With relays, buyers paid 35% in their p99, but two thirds of the statuses were incomplete.
3. **No write was lost.** At 50,000 attempts/s, one machine and then all 80 at once lost their unsynced data and restarted. The longest attempt took 6.4 s, and every id read back as acknowledged.

On cluster 1 the hot site was then destroyed, with about 10 million outcomes. `recover` took 49 s and `settle` 6 s. The command carries every log through its own machine, in rounds of 512 KiB per shard, which probably is the limit.

One audit began while other load machines still waited for responses, and its run had no verdict until the audit was repeated. Start `report` only after `load` has ended everywhere.

## The 30-minute part at its full load

`record-30m-15` ran on `1c12b4f3` with 7,500 attempts and 75,000 reads a second, on 16 cores of a machine whose other half compiled and simulated. It passed every check, with 13.5 million attempts and 228 failures.
The data directories grew steadily to 6.5 GB in all, and no node had over 372 MiB resident. Of the attempts, 92% were refused, and a response still cost 6.4 rebalancing messages:
at this rate a sold-out section's leases expire between two attempts of a site, so the refusals' p50 is 41 ms and their p90 191.

## The second run on 200 machines

[The manual](../docs/performance.md#the-record-on-sale) has the figures of `d54ec3c0`. Against the first run, on other and noisier hosts, the p99 with seats at 300,000 attempts/s fell from 2,179 to 317 ms.
Beside 100,000 reads/s it fell from 1,171 to 285, and the incomplete statuses from half to 1.4%. At the full load a response cost 136 µs instead of 186, and the p99 was 33 s instead of 73.
The hosts differ too much to assign those gains to single changes. Even at the full load the busiest node averaged one core, so the next step is a second event loop per node, or [fewer messages](small-pool-policy.md).
