# A budget for probes, repeats and dials

## Problem

With 1,000 nodes on 50 machines of four cores and 13,200 pools, sales stopped within 7 s and did not resume. The machines were
99% busy, and 19% of the nodes' CPU was TLS handshakes. Each route with a late response sent a leader query every 50 ms, each
suspected broker added eight routes, and a connection was replaced after 0.5 s of silence. Slowness thus created work.

## Options in the prototype

One 20 s run each, on those machines. None was tried with failures.

| Option | Result |
| --- | --- |
| Probe only a peer that owes a response, keep slow connections, and back off | Goodput falls after 16 s instead of 3 |
| Ten query packets a second per node | No collapse. Ordinary p99 737 ms, but refusals take 10 s |
| The whole prototype without yields, hashed ids | Every attempt decided, p99 1,540 ms |
| The same, with an admission minimum of 8 instead of 256, and no relayed copies | p99 5,308 ms and 36 requests without a response: every refused call is retried |

## Design

A skipped query must be no evidence. Under a flat budget of ten a second, the three queries to each of 80 failed leaders would
then take 24 s. So:

- **Evidence is shared.** One site query lists all of a site's overdue shards. While no node of the site responds, its rounds
  count against all of them.
- **Four token buckets of 48**: leader queries (10/s), those about unreachable shards of a site that responds (10/s), site queries
  (2/s per site) and repeated calls (5/s). With one bucket, whichever kind has priority can starve the others.
- **A prompt response of an unreachable shard returns four tokens**, so a heal spreads exponentially.
- **Queries carry a timestamp**, which tells a slow site from a cut one. Its rounds and repeats stretch to its round trip.
- **A call is repeated freely only if it is lost**, that is, if a later call has had a prompt response. Otherwise it backs off.
- **A connection stays while the peer's kernel acknowledges it**, for up to 8 s more. The prototype's unconditional 8 s would
  also keep a connection that a firewall has forgotten; this one is replaced in 0.75 s.
- Repeated dials share 20 a second. Once a link works again, only one relayed copy per 150 ms keeps the relay known.

## Each change's gain

The simulator, 36 nodes, 30 grants a second each, one seed, before the market's removal. Packets between sites are delayed by
0.3 to 3 s. Figures are for the third 4 s of that.

| | Probe packets | Call packets (healthy: 830) | Worst node's packets, over healthy |
| --- | --- | --- | --- |
| Before | 9,137 | 3,096 | 1.75 |
| The buckets and the backoff | 4,634 | 1,751 | 1.48 |
| Also the timestamps | 1,279 | 894 | 1.20 |

The first 4 s stayed at 1.33, since a slow site looks like a cut one until its first late response. With delays inside the sites
too, the third window's ratio fell from 1.46 to 0.53. In a healthy sale of small pools, probing only peers that owe a response,
under the budget, took the probe packets from 2,632 to 14.

Detection and recovery in ms, on 83 simulated nodes, for two seeds:

| Failure | Detection before | After | Recovery before | After |
| --- | --- | --- | --- | --- |
| One remote leader | 384, 353 | 359, 355 | | |
| 20 leaders | 413, 356 | 399, 356 | | |
| One quorum | 1,077, 1,120 | 920, 920 | 178, 264 | 178, 404 |
| 19 quorums | 1,277, 1,377 | 920, 920 | 240, 266 | 379, 665 |
| Two sites of 40 shards | 920, 920 | 920, 920 | 436, 467 | 315, 366 |

Over 20 seeds of a broker's power loss, a remote caller's longest wait averaged 451 ms before and 441 after.
Recovery from a partition inside a remote site is the cost.

## What failed

- **Wrong guess:** that a budget suffices. On a lightly loaded node, the budget and its responses are a third more packets.
- **Wrong guess:** that delaying every message is the hardest test. It stops all commits, and their missing packets hide the
  probes: the old code passed it with two of three pool sizes. The test therefore also delays only the links between sites.
- Standby copies that left half of their bucket took the failover of 20 leaders from 413 to 541 ms. They may now empty it.
- Queries of unreachable shards every 250 to 375 ms gave a recovery of 1,165 ms for 19 quorums. The interval is now 125 to 250 ms.
- Site queries about unreachable shards had the lowest priority. In one of 600 random seeds a burst had emptied the bucket, and a
  heal went unnoticed past the 2 s of the progress guarantee. Only their interval now limits them.
- Leader queries about unreachable shards had to leave half of the common bucket, which takes 2.4 s to refill after a burst. Only
  the leader can show that a shard serves, so a heal again went unnoticed. They now have their own bucket. Using it for a silent
  site too took the worst node's ratio from 1.23 past the test's 1.25; without that it is 1.24.

## Not covered

- The budget does not cover the escrow messages. Over 12 s of slow links between fast sites, and after the market's removal, the worst
  node's ratio is 1.23 with large pools and 1.16 with sold-out ones, but 1.92 with small pools that are running out. Their envelopes rise 2.4-fold.
- A call that a node without a leader promptly redirects is still repeated every 25 ms, until its shard counts as unreachable.
- Admission is still decided per node and shard, not per site, and the event loop has no priorities.
- A TCP proxy between two nodes acknowledges data during a cut, which delays the redial by 8 s. The relay is not delayed.

## Prompt responses earn queries

In one seed, most shards of five sites had no quorum. A request then needed about 70 leader queries to find its fallback brokers, and timed out at 10 a second.
Each response to a query that arrives within 250 ms now adds one query to that budget. An overloaded site gives none. With the change switched on only
at that request, the seed's original schedule passes.
