# Ids that a shop computes

**Problem.** `@fra:order-123` hashes over all of a site's shards, but a pool's rights start at its brokers, or at one broker if it is small. Most such ids therefore waited for a
transfer: three commits instead of one. On 1,000 nodes their p99 was 2.2 s, against 30 ms for the Go client's ids.

| Option | Verdict |
| --- | --- |
| Hash over the brokers in new clusters | A second hash rule, which the file, the data directories, the peers and the clients must all agree on. The other shards would then decide almost nothing |
| **Give a new site only as many shards as brokers** | The same routing with no new rule. Further nodes are spares. It does nothing for small pools |
| Spread small pools over all shards | A section of 100 seats has fewer units than a cluster has shards |
| **Let the id name its pool** | Works in existing clusters too, because that syntax was invalid. It needs a width, or a hot show is on one shard |

The width uses the stride of `GetRankedShard`, so two brokers share no replica. It does not call that function, whose order may change.

## Results

Real processes on one 32-core machine with one disk, in three alternating runs, all of which passed the history check. Waits are of ordinary shows, in ms. Costs are per response.
The host withheld 83, 69 and 11 CPU-seconds from the parent's runs, and 2, 15 and 7 from the others, so the waits overstate the gain. The counts do not.

| Workload, ids | p50 | p99 | Rebalancing messages | CPU, µs |
| --- | --- | --- | --- | --- |
| `tiers-one-site`, hashed, 120 shards | 19.7, 21.6, 14.8 | 51.5, 64.0, 47.4 | 1.86 | 5,569–5,929 |
| The same, 40 shards and 80 spares | 3.0, 3.2, 3.4 | 7.1, 7.3, 11.1 | 0.10–0.11 | 2,854–2,930 |
| The same, the Go client's ids | 2.6, 3.0, 2.7 | 6.0, 10.9, 6.0 | 0.23 | 2,295–2,359 |
| `sections-40`, hashed | 15.4, 14.3, 14.1 | 34.0, 23.9, 42.8 | 4.78–4.81 | 4,468–4,684 |
| The same, ids that name the section | 6.0, 7.3, 6.6 | 16.0, 24.4, 17.8 | 1.32–1.33 | 3,445–3,553 |

`tiers-one-site` ran with `--driver client --clients 4`, and `sections-40` over plain HTTP.

Hashed ids now have 1.2 times the median p99 of the client's, and 1.24 times its CPU, against a target of 1.1: the client keeps a light load on fewer shards, whose batches are larger.

The first 4 s of `tiers-1000` were simulated once, with 40 shards on ten two-core hosts per site, and without the spares. Hashed ids against the client's had a p99 of 8 against 7 ms in the
large pools, 14 against 10 in those of 560 units, and 164 against 157 in the smallest. They cost 1.32 times the packets and 1.10 times the fsyncs, so the CPU target is probably missed there too.

Seeds 1 to 3 later confirmed that, and agreed within 8%. Hashed ids against the client's had a p99 of 75 against 69 ms over all attempts with seats, 7.8 against 7.7 in the large pools, and 14.7 against 10.3 in those of 560 units.
They cost 1.04 against 0.39 rebalancing messages, and 1,200 against 1,027 µs in the simulator's CPU model. The pools under 1,600 units per site are not spread over 40 shards, so their hashed ids still fetch.

## Carts in small pools

A cart counts as demand only once it is decided. Its shard therefore fetched exactly the item, granted it, and then fetched a refill. A waiting request now asks for both at once.
In three alternating runs of real processes, that took `sections-40` from 1.48–1.50 messages per response to 1.20–1.22, and from 3,615–3,830 µs of CPU to 3,443–3,596.
Placement had raised it from the 1.32 above. **The target of 1 is still missed.**

In the simulator the first 6 s, in which few pools sell out, fell from 1.26 to 0.86. The whole run costs 0.72 inside the sites, 0.15 for placement rounds, and 0.34 for transfers and proofs between sites.
Delaying a first fetch's lease request would save 0.14. We did not build that: it shares the demand's packet, and every first refusal at a member would wait longer.

A later count by kind gave the same 1.21: 0.71 inside the sites, 0.15 for rounds, 0.20 for prefetches and transfers between sites, and 0.15 for shortages and proofs. Half of the carts are the first request
for their add-on at their shard, which costs a demand, a lease request, a transfer and its reply. Even without that lease request a response would cost 1.08, so the target also needs fewer rounds, and
small pools already sell too little during a cut. We left it.
