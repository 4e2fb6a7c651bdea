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
Sections miss the target of one message per response. The likely rest is a cart's second pool, whose rights are at another broker. That was not traced, and no fetch was changed.
Nothing was run on 1,000 nodes.
