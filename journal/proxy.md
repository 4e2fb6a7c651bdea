# The Go client's path for other languages

## Problem

Choosing the fastest shard, routing to its leader and sharing a stream all need a long-lived client that sees many
responses. A PHP worker has no such state, and a client for each language would repeat the hardest code.

## Options

Only the last was built. The others were rejected by reading.

| Option | Objection |
| --- | --- |
| Relay each HTTP request to the leader | A waiting call holds a TLS connection, and nothing measures the shards |
| Run the node's server on a backend that wraps the Go client | It decodes each body to render it again, so a replay is identical only while proxy and node have one version |
| Share the node's routing, limits and parsers, and copy its response bytes | The proxy does not know a token's role |

## Decisions

- **One Go client per token**, because a stream is authenticated by its handshake. A token of the proxy's own would give
  every local process that role.
- **The role is probed once**, with `POST /v1/ids`. Otherwise a read token would get ids, and `200` for a batch of `403`s.
- **A batch is split** into calls to each item's home. Relaying it whole was simpler, but most items would take another hop.
- **Loopback only, and no browsers.** The nodes never see `Origin` or `Host`, so the proxy checks both itself.

A differential property test sends random requests to a node and through a proxy, and compares statuses, headers and bodies.
Its first run crashed the proxy: a streamed batch ended by calling a metrics hook that only nodes set.

## In production

The first version passed its parity test and failed in operation. Figures are from single runs of both builds on one busy machine.

**The split.** The relay was first in `httpapi`, behind a five-method `Upstream` interface, to keep that package's types private.
That put two servers in one package, so it moved to `proxy` and the interface was removed. The cost is a wider API: `httpapi`
exports `Frontend`, `Exchange`, `Route`, `Batch` and `Problem`, with the methods that the relay calls. The JSON parsers stay private.

**One limit for all sites.** A call across a cut lasts 5 s, so 4,000 batch items a second filled the 16,000 slots, and 23 of 100
local batches got `503`. With a limit per home site none did, and peak memory was 305 MB instead of 234. The node's `quota.Table`
was rejected by calculation: four stalled sites would leave the local one 1,800 of 32,000 slots. Single calls have the same fault with
the connection limit, so they have shares too.

**Tokens.** Handshakes in 4 s at 300 grants a second, after a warm-up. About 24 of each figure are a balancer's health checks.

| Callers | Before | After | Change |
| --- | --- | --- | --- |
| 100 tokens in rotation | 4,824 | 26 | An LRU cache of 64 clients missed every time. The limit is 1,000, and a client used in the last minute is never evicted |
| One invalid token | 1,165 | 24 | All clients share their HTTP connections |

A cache of refused tokens was the obvious fix for the second. It would do nothing against varying tokens, and would delay one that has
just been issued. Each valid token still has its own streams: 100 tokens hold 300 connections to three nodes, and cost 6% of a core
while idle. A token in each call would share the streams, but their handshake would need a token that the proxy does not have.

**Reloading the CA.** `tls.Config.VerifyConnection` with a replaceable pool does not learn the host when that is an IP address.
Replacing every client drops working streams. `client.ConnectionPool` holds a replaceable configuration, which Go programs need too.

**Readiness** cannot come from calls, because an orchestrator sends none to a proxy that is not ready. It is a probe of the nodes'
`/readyz`, which needs no token. It includes the nodes that a client has learned of, or one dead endpoint would take every
application out of service while it still sells.

**Failover** is the Go client's, which sees every result. With real processes in two sites, ids left a paused site after 0.7 s and one
without a quorum after 1.4 and 1.6 s, and returned within 0.5 s (two runs). A proxy without a second site became unready after 4.3 and
1.8 s. The latter first stayed ready, because a node without a leader reported itself ready.

**The shutdown delay** is fixed. Stopping after a quiet period would end during a payment, between a hold and its confirm.

## Measurements

Two sites of five nodes without TLS, `onsale-15`'s traffic at a fifth of its rate for 7 s, on one 32-core machine with a load
average of 21 to 29 from other work. The drivers alternated, and every run passed its checks. Waits include getting the id.

| Driver | Ordinary p50, ms | Ordinary p99, ms | Proxy CPU per response, µs | Peer messages per response |
| --- | --- | --- | --- | --- |
| 40 Go clients per site | 1.8, 2.3, 1.6 | 8.8, 10.4, 7.8 | | 3.6, 3.4, 4.1 |
| 40 proxies per site | 1.8, 2.3, 2.5 | 5.1, 8.4, 7.9 | 1,195, 1,109, 1,017 | 4.2, 3.9, 3.8 |
| 1 proxy per site | 1.9, 2.3, 2.2 | 5.2, 8.5, 7.9 | 480, 481, 419 | 4.0, 3.5, 3.6 |
| HTTP to a node, hashed ids | 1.4, 2.1, 1.7 | 4.5, 9.3, 6.3 | | 5.7, 5.1, 5.6 |
| HTTP to a node, its own ids | 1.5, 2.5, 3.6 | 4.9, 9.4, 9.7 | | 4.3, 3.7, 3.3 |

The noise exceeds any difference in waits here. A node's own ids save a quarter to two fifths of the peer messages.

The proxy's CPU time covers two HTTP requests per grant, and about 30 ms for each process's start. It was not profiled.
`GOMAXPROCS=1` lowered it to 786 and 305 µs in one run each, which suggests that waking threads is a third of it.

## CPU per grant

A grant is three wake-ups: the request for an id, the grant request, and the node's result. Each has one read and one write, and on loopback a write
also wakes its receiver. A throwaway C program that does only that, with `epoll`, is the floor. Eight proxies at 167 grants a second each, which is
the mean of `onsale-200`, without TLS. All rows ran at the same time, three times, on a machine whose load rose to 39.

| Change, each added to the last | µs per response | Gain by itself |
| --- | --- | --- |
| None | 559, 650, 717 | |
| `GOMAXPROCS` follows the load | 414, 493, 549 | 24% |
| Raw socket calls on the streams | 322, 382, 421 | 23% |
| `SendItem` reads a grant's pool without reflection | 313, 369, 412 | 3% |
| The floor | 90, 112, 132 | |

A fixed single thread would gain the same, but would cap a proxy that takes large batches.

`strace` now counts 3.0 writes, 3.1 polls and 5.1 reads per grant. The kernel has half of the samples. The rest is flat: the runtime has 15%,
fasthttp 6%, and the relay, the client, JSON and the metrics 3% each. That code takes a few microseconds in a loop, so the cost is probably
caches that are cold after each sleep. Reaching 200 µs at this rate would take a hand-written event loop and a second client, and was not tried.

Plain HTTP at a node has even less to gain. At 440 requests a second, all of its handling is 15% of the node's CPU, of which the handler is 4
points and the response's write 7.

Side by side with `8ae7aad`, the proxy took 384, 389 and 449 µs against 659, 670 and 739. At 1,333 grants a second it took 203, 221 and 252
against 453, 483 and 575.

## A sudden burst

Varying the thread count had [hurt the nodes' bursts](thread-count.md#wrong-guesses), so the proxy's was measured too. One proxy and three nodes ran on an idle 32-core machine, with data in memory.
After 2 s at 300 grants/s came 1 s with more. Three alternating runs each.

| Load | Threads | p99, ms | CPU per response, µs |
| --- | --- | --- | --- |
| 300/s | Following the load | 2.3, 2.3, 2.1 | 288, 298, 281 |
| | All 32 | 2.3, 2.3, 2.7 | 376, 384, 447 |
| 8,000/s more | Following the load | 6.5, 7.4, 4.8 | 170, 174, 148 |
| | All 32 | 4.1, 4.5, 4.2 | 285, 308, 290 |
| 20,000/s more | Following the load | 512, 322, 481 | 140, 149, 130 |
| | All 32 | 8.4, 6.9, 8.5 | 285, 283, 290 |

**The code was deleted.** It saved a quarter to a half of the CPU on that large machine, but an opening sale is this burst, and the p99 is the main number. A small fixed count was not measured.

## At saturation

256 callers got an id and a grant each, without a pause, from a proxy on one core of a busy machine. In three alternating runs that cost 59, 64 and 62 µs, against 69, 53 and 50 at `ac715e8`.
**The target of half is missed**, and nothing was changed. The system calls of the two HTTP exchanges alone are 43% of the profile, fasthttp is about 15%, the client 8% and the metrics 3%.
A caller that computes its ids saves one exchange: 55, 36 and 33 µs.
