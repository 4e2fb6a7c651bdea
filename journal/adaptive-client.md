# The client that chooses its shard

## Problem

A hashed id makes every client wait for every node's stalls. Any shard can sell any unit, so the client can choose when it makes the id.
This client replaces the one of [client-batching.md](client-batching.md), on the stream of [stream-protocol.md](stream-protocol.md).

## The choice

The score is that of the floor: smoothed latency, which decays in 1 s, plus the age of the oldest request. These additions are reasoned, and
were not measured by themselves.

| Case | Rule |
| --- | --- |
| A call waits for rights | The node sends `102` with its next write or tick, and the call stops counting. So does a call that a later one has overtaken |
| An overloaded node refuses quickly | A failure counts as at least 100 ms |
| Ids are made in bulk, before any latency changes | Each waiting id adds 20 µs |
| One long stall would keep a shard unused for a minute | A sample after a gap weighs up to a half |
| Random subsets leave some shards without clients | The node that serves `Connect` hands out offsets in steps of the golden ratio |
| Offsets that started at the node's index gave a shard 0 to 8 of 40 clients, with 10 to 30 of 40 nodes as endpoints | They start at a multiple of √2: 2 to 6. With 5 or 8 endpoints that is worse: 1 to 7, from 2 to 6 |

## Failover

A node that owes a response and is silent for 250 ms loses its calls, but keeps its stream. Six nodes, ten clients, 2,000 grants a second,
one node down for 1.5 s; three alternating runs at a load of 17 to 30. Waits in ms.

| Fault | Client | Longest wait | p99 of the fault's second | Calls over 100 ms |
| --- | --- | --- | --- | --- |
| Pause | `0bc6e99` | 348, 377, 381 | 313, 323, 331 | 99–112 |
| | `MakeID` | 355, 355, 358 | 287, 304, 320 | 74–102 |
| | `NewID` | 354, 363, 372 | 5.6, 6.2, 6.3 | 6–7 |
| Kill | `0bc6e99` | 82, 87, 88 | 34, 35, 42 | 0 |
| | `MakeID` | 79, 87, 108 | 33, 37, 46 | 0–4 |
| | `NewID`, in a later series | 71, 80, 99 | 3.4, 3.4, 4.0 | 0 |

An earlier series had one wait of 530 ms across a pause, which was not explained.

- **Wrong guess:** that a steady 252 ms after kills was the client's timeout. It came after the restart. The client went back to the old leader, which
  took itself for the leader and waited 250 ms for its own reply. It now asks at once, and a result that was not forwarded tells the client who leads.
- The first version avoided every node that reported a shard as unreachable. One shard without a quorum would have made it avoid them all in turn.
- A model's review found three faults. Heartbeats kept calls at a node with a blocked event loop until their deadline, and so did a load balancer
  that held all four streams to a partitioned node. One timer now closes a stream without progress. And a resumed node submitted a grant whose retry had got
  `pool_not_found`. No expiry at the node closes that window, since a pause can follow the check, so the client reports the outcome as unknown.
- The fallback to batches first closed a connection at each timeout. Behind an nginx that was slow to accept, 230 of 600 calls then missed their deadline.
  It now has the stream's two timeouts. That run was not repeated.

## Throughput on three nodes

`benchmarks/peers`, thousands a second, at a load of 20 to 45. Runs alternate within a row, and rows cannot be compared. **Wrong guess:** that removing
HTTP would raise the rate. The first stream client was slower than the batches that it replaced.

| Change | Callers | Before | After | Client CPU, µs |
| --- | --- | --- | --- | --- |
| The writer yields once before it writes (load 60 to 80) | 256 | 35, 49, 49 | 44, 57, 58 | 23–26 to 21–23 |
| A window of 3,072 in the client, in place of refusals and retries | 40,000 | 38, 38 | 72, 94, 101, 215 | 52–93 to 30–54 |
| Callers take no mutex for the latency | 4,096 | 209 | 198 | 19 to 18 |
| Results are scanned without reflection | 4,096 | 193–250 | 230–270 | 25–26 to 22–26 |
| | 256 | 46–66 | 40–82 | 26–30 to 24–27 |
| A busy stream's reader leaves the loop to another goroutine | 4,096 | 230–270 | 220–266 | The same |
| | 256 | 40–82 | 67–103 | 24–27 to 22–24 |
| Callers of one context wait on 64 copies of its `Done` channel | 4,096 | 145–234 | 206–238 | 22–29 to 14–20 |
| All of these, against the batching client, on one server | 4,096 | 145–225 | 206–238 | 16–23 to 14–20 |
| | 256 | 21–33 | 25–34 | 32–36 to 21–25 |

In the last series the server was slow for 256 callers with either client. These showed no gain above the noise with 256 callers: raw socket calls in the client,
three yields, holding a write until a third or a half as many calls are queued as are in progress, and two threads per node. One shard for all ids was no faster.

Against the peers, before the last three changes:

| Load | escrowd before | With ids that name a shard | Best peer | Ratio of medians |
| --- | --- | --- | --- | --- |
| 256 callers | 76, 78, 88 | 64, 77, 82 | PostgreSQL: 29, 30, 35 | 2.6 |
| Batches | 516, 519, 536 | 550, 570, 587 | Valkey: 69, 69, 70 | 8.2 |

The goals of 4 and 10 are missed. With 256 callers the rate is 256 divided by a latency that consists of the commit and of thread wake-ups, and the
stream shortens neither. In batches, the event loops use 45% of all CPU samples. Applying entries is 20 points of that, and the id index alone 12, mostly in probing and growing its tables.
