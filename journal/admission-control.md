# Admission control

The paced refusals below were replaced by [the admission queue](admission-queue.md).

## Problem

At three times capacity the excess should get a quick `503 overloaded`, and goodput should stay above
80% of peak. Every queue had a fixed bound, 32,768 requests per node, and the promise check showed that
this is not enough. The queue outlasted the 500 ms resend and the 4 s timeout, so nodes worked on
copies of requests that had already failed. Goodput fell to zero. Single requests never got
`overloaded` at all, since a node has fewer connections than queue slots.

## Method

One site of three nodes shares one core. A closed loop finds the peak, then an open loop offers three
times that for 15 s over at most 15,000 connections. Goodput counts grants answered within 1 s of their
scheduled time. Ranges are over the 3 s intervals after the first. The machine had a load of 80 to 100
on 32 cores, so peaks differ between runs (30,000 to 96,000/s in batches, 4,400 to 9,800/s singly).
Each row is one run, and adds one change to the row above.

| Change | Batches of 100 | Single requests |
| --- | --- | --- |
| Fixed bounds only | 0% | 0–105%, mostly under 20%; no `overloaded` |
| A limit per shard from latency, in the router | 9% at first, 52–58% after 6 s | 0–2% |
| A limit per node, checked before the body is parsed | 90–98% | 0% |
| Refusals delayed by the number already delayed | 87–106% | 0% |
| Refusals paced by a schedule (chosen) | 94–118%; `503` p99 79–101 ms | 76–114%; `503` p50 1.6–2.0 s |

Two later runs of the chosen design gave 71–121% and 105–143% in batches, and 37–73% and 81–130% singly.
The worse pair ran beside four other test clusters. Figures above 100% come from larger log batches than
the closed loop produces, and from noise.

## What each step taught

- **The signal is the shortest wait in 100 ms**, as in CoDel. A failover or a transfer delays some
  calls; only a standing queue delays all. The limit is then the answer rate times the target delay. It
  grows by an eighth per healthy window, is never below 256, and is lifted after 3 s.
- **A refusal must be cheap.** Parsing and refusing a batch item cost about 2 µs, against 11 µs to
  serve it. That caps goodput near 55% at three times capacity. The limit per shard stays, because the
  node's limit does not see one slow shard among healthy ones.
- **A single refusal cannot be cheap.** It costs about 30 µs, mostly system calls, against 90 µs for a
  grant. Refusing twice the capacity at once thus leaves no CPU. Peer sockets also wait in the same
  poller queue as thousands of client sockets, so nodes took each other for dead. Quick refusals and 80%
  goodput exclude each other here. We keep the goodput, and pace refusals at half the rate of answers.
- **Wrong guess:** a delay proportional to the refusals already waiting. On one thread the first gets no
  delay and finishes before the second starts, so the count stayed 0.
- **Wrong guess:** a fixed target. The simulator's progress check rejected it: a 600 ms link looked like
  a queue. The target is now added to the shortest wait ever seen.

## Limits

- The first 3 s of a sudden overload reach as little as 13% of peak, while the queue that built up drains.
- With single requests the generator ran out of connections, so it sent 1 to 2 times capacity and
  dropped the rest. Memory follows the connections: 35 MiB per node with 200, and 150 MiB with 5,000.
- With batches, memory steps from 65 to about 165 MiB at the onset. It then grows by about as much as
  the id index of the grants needs.
- A link whose round trip grows by over 400 ms limits a node to 256 calls in progress per shard behind it.
