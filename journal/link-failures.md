# Detecting, bypassing and healing link failures

## Problem

A cut is silence. Exact answers must be back 2 s after a heal, and one failed link should cost only
latency. A paused or starved peer is silent too, and must not cause a storm. Idle links must be free,
since 1,000 nodes have half a million pairs.

Times below are from the tests in `internal/server/transport`, with TLS, an emulated round trip of 80 ms, and a
caller that retransmits every 250 ms.

## Detection

Heartbeats cost traffic on idle links. Kernel state (`TCP_INFO`) is not portable and cannot see the
emulator. Acknowledging every frame took 34 frames for 10 sparse requests. Letting a frame that carries an
acknowledgement go unacknowledged needs two per request: if a response is lost, the requester sees the silence.

One 50 ms ticker counts the silence, so a node that was itself paused suspects nobody when it wakes. A
reader that is blocked by back-pressure keeps acknowledging; without that, its peer redialled 5 times in 3 s.

## Healing, after a cut of 6.5 s

| Variant | First new message | Oldest payload delivered |
| --- | --- | --- |
| Keep the connection and wait for TCP's (emulated) backoff | 6.1 s | 12.6 s |
| Redial every 250 ms, keep what was queued meanwhile | 0.35 s | 4.5 s |
| Redial, and expire queued frames after 500 ms (chosen) | 0.31 s | 0.62 s |

A node cut off from 50 peers of a site dialled 452 times in 2 s. Attempts to a suspected site now share
one permit per 62 ms, at most 33 in the same test, and the first success releases them all.

## Relaying

A state machine that switches a site's link between direct and relayed has to be right about flapping,
one-way cuts and dead peers. Instead a relayed frame is only ever a second copy. A wrong guess costs
duplicates, and the switch back is just the first direct frame that arrives.

| First response after a cut | First version | Final |
| --- | --- | --- |
| Connected pair | 0.97–1.02 s (race detector on) | 0.87–0.92 s; 1.17 s when only one relay site worked |
| Pair that had never talked | 1.27–1.29 s (race detector on) | 0.76–0.91 s |
| Further peer of a suspected site | 0.41 s | 0.41 s |

Most of that is handshakes on the relay path, three round trips per hop, not detection. Two changes, measured
only together: each node connects to one relay per site in advance, and a dial counts as silent after one
round trip without a TCP connection instead of three. The gain for connected pairs is less than the 240 ms
saved, because the response waits for the caller's next retransmission. With 150 ms on every link the first
response took 1.0–1.3 s. Losing the relay as well costs 1.4 s, since both new hops are cold.

**A bug that the storm test found.** Traffic for a silent peer is not relayed while other nodes of its site
answer. The evidence was "a frame that carries an acknowledgement". One stray frame can invert the phase, so
that every request acknowledges the previous response and no response acknowledges anything. The site then
looked silent while it answered every request, and 800 payloads for two failed nodes caused 716 relayed
frames. A separate flag now says "I heard you in the last 150 ms", and the count is 0.

## Checks outside the emulator

Three real nodes in network namespaces, TLS, no added delay, and a router that silently discards packets:
the first grant across a cut link took 0.52–0.53 s in four trials, one of them one-way, and the next one
8–16 ms. After a site was cut off for 7–8 s, the first grant came 34, 67 and 54 ms after the last rule
was deleted. This kernel has no `netem`, so real delay was not tested.

On 200 dev nodes with 100 requests/s from random `fra` nodes to ids homed in `iad`, cutting that link failed
no request. The slowest took 0.71 s, and the median went from 85 to 172 ms.

## What replaced the full mesh

Everything above had one connection, one relay and one search per pair of nodes. That did not survive 200
machines: see [gateways.md](gateways.md).
