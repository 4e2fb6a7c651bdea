# Batching and failover in the Go client

[adaptive-client.md](adaptive-client.md) describes the client that replaced this one.

## Problem

256 callers with one request each need batching, but an ordinary batch answers when its slowest item
does. A release on a sold-out show waits about 300 ms, and an id homed in a cut-off site waits for a
timeout; either would add that wait to unrelated buyers. And a paused node never answers, which looks
the same as a slow item.

## Design

| Option | Verdict |
| --- | --- |
| Separate queues for grants and releases | A grant that waits for rights from another site is slow too, and the client cannot know which one will |
| The server answers "pending" for slow items, and the client repeats them | Sends each slow item twice, and still cannot tell slow from paused |
| A streamed response, one line per item as it completes | Chosen |

The first two were rejected by reasoning, not built. Each shard has its own queue. The server waits
0.5 ms after the first result, so that a batch that commits together leaves in one write. It sends an
empty line every 100 ms, so 300 ms of silence means a node that has stopped, however slow the item.

A silent node is then avoided until a background probe succeeds. Trying it again with real requests
would stall one batch for 300 ms at every try.

## When to send

A batch holds one of its shard's slots until it ends or a timeout passes; calls that find no slot form
the next batch. Three real nodes, 256 closed-loop callers, one pool, 2 s per run in alternation, on a
shared 32-core machine at load average 14 to 20. No history was checked.

| Slots | Slot timeout | Decisions per second | p99, ms | Client CPU per decision, µs |
| --- | --- | --- | --- | --- |
| Unlimited | | 70,000; 61,000; 67,000 | 12.4, 13.8, 13.3 | 126–137 |
| 8 | 2 ms | 92,000; 91,000; 86,000 | 6.6, 6.6, 7.1 | 47–54 |
| 4 | 2 ms | 103,000; 99,000; 90,000 | 5.2, 5.3, 6.0 | 34–37 |
| 2 | 2 ms | 101,000; 95,000; 95,000 | 4.9, 5.0, 6.4 | 27–32 |
| 1 | 2 ms | 70,000; 98,000; 89,000 | 8.4, 4.9, 5.5 | 25–28 |
| 1 | 0.25 ms | 96,000; 107,000; 103,000 | 8.8, 4.8, 5.8 | 28–31 |
| 2 (a later series) | 2 ms | 100,000; 103,000; 102,000 | 4.8, 4.9, 4.7 | 30–31 |
| **2** (the later series) | **0.5 ms** | 104,000; 102,000; 109,000 | 5.0, 5.2, 4.6 | 33–36 |

The fixed timeout failed on separate machines and now follows the latency; see [scale-runs.md](scale-runs.md).

The best rows are within noise of each other. We kept two slots so that two calls that merely overlap
do not wait for each other, and the short timeout because it bounds what a slow item can cost others.

The rate is 256 divided by the latency, and 1.5 to 2.2 ms of that latency is inside the server's
handler, waiting for the commit. **Wrong guess:** that the client's garbage collection mattered.
`GOGC=1000` cut its CPU from 30 to 21 µs per decision and gained no throughput. A lone call takes
1.0 ms at the median.

With 32 callers, the longest call across a paused leader took 377 and 390 ms, and across a killed one
372 and 382 ms.

## Coalescing on a stream

A stream first sent each call at once, so messages grew only when a node had stopped reading. On one core that is too late: the core stays
saturated with packets, and every call waits in its queues. A call now waits until the queued calls are a given share of those in flight to
its shard, or number 16. Results and new calls end the wait, and a timer only bounds it.

Twelve one-core nodes took the hot site's rates per node from 40 clients, for 10 s with TLS. Each figure is the p50 and p99 of one run, in ms.

| Queued calls leave at | The peak | Ten times the peak | Thirty times |
| --- | --- | --- | --- |
| Once | 7.0, 19.3 | 30, 92 | 177, 9,961, before [active shards](active-shards.md) and on other machines |
| A third of those in flight, or 8 ms | 6.9, 18.8 | 20, 59 | 38, 90 |
| As many, or 8 ms; 20 ms at thirty times | 6.8, 18.3 | 17, 56 | 31, 89 |
| A bare replicated write | | 14, 48 | |

The choice is between these rows: a half, or 16 ms. A stream with two calls in flight, which is common at the peak, then never waits.

The first version also waited when the oldest call was only forwarded. A shard in another site has many calls in flight because it is distant, so its
calls held up the node's own. Against scripted nodes, with 250 local calls a second and as many that took 150 ms, the local ones had a p50 of 6.7 ms and a
p99 of 15.7. Only a call for the node's own shard now waits.
