# Ids that go to the pool's rights, and few brokers

## Problem

The client of [adaptive-client.md](adaptive-client.md) homed an id at whichever of its four shards was fastest. That is free while every
shard holds rights of every pool. With 13,200 pools, most are too small to spread, so most requests arrive at a shard without rights. Each
costs a fetch, and makes that shard a party to every later recall and proof. On 1,000 nodes, sales stopped within 7 s.

## The prototype

Each row is one run of `tiers-1000` on 50 machines. Waits are in ms.

| Option | Result |
| --- | --- |
| Commit `8ae7aad` | No response after 7 s |
| Affinity alone, without the initial spread | No collapse; ordinary p99 147 |
| The whole prototype, 200 brokers per site | 119; 1,780 µs and 3.1 fsyncs per response |
| The whole prototype, 40 brokers | 27; 1,213 µs and 1.6 fsyncs |

In the simulator, on 200 nodes, affinity alone took a response from 2.23 rebalancing messages and 7.9 packets to 0.62 and 4.8. These failed:

- **No initial spread.** Hashed ids then needed 5.85 messages and 11.1 packets.
- **A width that follows scarcity.** The hot show on one shard would put 29,000 packets a second on one node.
- **Width 1 without a fallback.** With one host in ten slow, the worst second's p99 was 130.

## Each change's own gain

These runs used loopback on one 32-core machine, at a load of 3 to 20, with 40 clients per site. Counts are per response, and steadier than times.

| Workload | Build | Peer messages | Rebalancing messages | Fsyncs | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| A tenth of `tiers-200`, on 50 nodes; three and six runs | Before | 9.1–9.2 | 1.94–2.01 | 4.3–4.6 | 2,200–2,340 |
| | Affinity | 5.8–6.0 | 0.63–0.64 | 3.0–3.6 | 1,590–2,330 |
| 400 pools of 1,000 units, 2,000 attempts/s, 30 nodes; one run | Before | 12.6 | 4.43 | 4.2 | 3,510 |
| | Affinity, 30 brokers | 4.7 | 0.09 | 3.0 | 1,910 |
| | Affinity, 6 brokers | 4.5 | 0.01 | 2.6 | 1,330 |

The first workload's ordinary p99 did not improve (13 to 21, then 12 to 38). About 775 requests for tiny pools wait for another site in both builds.

The default is at most 40 brokers. On ten hosts the prototype used 699 µs with 10 and 949 with 40, at the same p99. But the count cannot change
later, and only the brokers carry ordinary traffic, so the default leaves capacity.

Brokers are a site's first shards, so a client needs only their number, and neighbours share a flush. The configuration check requires them to be
spread over the hosts. The prototype's order left the brokers at rank 1; this one lists all brokers first, so a surge uses streams that are already open.

## The width

[active-shards.md](active-shards.md) has since replaced it.

The prototype weighted each attempt by the current width. Clients learn a new width one response later, so meanwhile it counted the same surge again.
That was reasoned, and not run. The estimator now scales a sample only by a width that is 50 ms old, and a sample is 64 attempts, not an interval.
In the model of `width_test.go`, with 5 ms per response, all 40 clients use at least 10 shards 50 ms after a step to 13,000 attempts/s. The width
stays within 17 to 28, where 17 is exact. On 20 real nodes the surge's first second had a p99 of 6.6, like its second.

The two fallback ranks estimate too. Otherwise a surge would never widen while its broker was avoided.

## A stalled broker

Ten nodes, 4,000 attempts/s, one node stopped for 200 of every 300 ms. Healthy seconds have a p99 of 2 to 9.

| Pools | Client | p99 of the fault's first second |
| --- | --- | --- |
| Spread over all shards | Before: the fastest of four shards | 2.5 |
| | Each client remembers the stalls of each host | 81; 143 at half the rate |
| | **Leaders name a stalled follower on their streams** | 4.6, 7.3, 12 |
| 300 units, not spread | Before | 166 |
| | Notices | 168, 169 |
| | Notices, and a quarter of the units at rank 1 | 7.5, 10 |

**Wrong guess:** that a client could find a stall by itself. With four shards, few clients use the slow one. With 40, every client loses one call to it,
and 40 calls are 1% of a second. The leaders that the node follows append hundreds of times a second, and see the stall after 25 ms. A notice costs
one packet per stream, at most once a second. Its threshold rises to four times the shard's own commit latency, so that a uniformly slow site sends
none. That was not measured on noisy machines. The commit "Home a pool's new ids at the shards that hold its rights" has the replaced tracker.

The p99 of a kill's second was 4.2 with spread pools. With small ones it was 14, or 3.4 and 6.2 with units at rank 1.

An unused shard's estimate decays to 0, which makes any broker look slow. The first remedy was a floor at the client's median latency. A client that
used one slow broker took that for the median, and never left. A fallback now counts with its last smoothed latency.

## Plain HTTP

A node names a shard that it leads while that holds at least 8 units of the pool, which saves the hop. Otherwise it follows the pool's order, with the
width from forwarded results. A client behind a load balancer cannot know which shard has units, and always follows the order: it pays a hop, not a fetch.
That was not measured. On the 30 nodes above, plain HTTP went from 13.5 to 6.4 peer messages per response, and from 3,060 to 1,810 µs, in one run.
