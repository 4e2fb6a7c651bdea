# Gateways between sites, and fewer probes

## Problem

On 200 one-core machines, exact answers came back 5.5 s after a 60 s cut had healed, against a guarantee of
2 s, and all five sites stalled meanwhile. Every node had a connection to every other. A heal therefore meant
up to 160 TLS handshakes per node at once, each with a dozen packets.

The mesh had two more costs. A pair of nodes in different sites talks about once in 20 s, so the first
message usually waited for three inter-site round trips: the p99 of bare ids was 573 ms, and it also pushed
their failover past 1 s. And each pair searched for its own relay, for as long as a cut lasted.

## Options

| Option | Verdict |
| --- | --- |
| Pace the redials | Spreads the handshakes over more than 2 s. Not built |
| Keep silent connections | TCP's backoff outlasts the heal: see [link-failures.md](link-failures.md) |
| TLS session resumption | Saves the signature, and none of the packets, which cost more here. Not built |
| Two gateways per remote site, which forward inside it | Chosen |

A node's gateways are the nodes at its own index and the next. A pool's brokers have the same index in
sites of equal size, so rebalancing and leases take no extra hop. An answer retraces its request. Relays are
chosen per site, and searches are limited to 10 a second.

| 200 processes on one machine, `site-cut-200` at 0.3×, three alternating runs | Mesh | Gateways |
| --- | --- | --- |
| Peer messages per answer | 12.6–13.2 | 10.8–11.2 |
| Ordinary p90, ms | 778–7,209 | 72–528 |

That machine was saturated by the end of each cut, with either design, so it could not time the heal. In a
second series the host withheld CPU time, and both designs left requests unanswered in two runs of three.
[scale-runs.md](scale-runs.md) has the separate machines.

## What the first version got wrong

A model-labelled review wrote a test for each of these. None gave a wrong answer.

| Defect | Effect | Fix |
| --- | --- | --- |
| Acknowledgements are per hop, so a gateway that could not reach the destination looked healthy | No answer at all | A destination that is unanswered for 600 ms is dialled itself: 1.1 s |
| A request that carried an acknowledgement started no timer | 1.08–1.15 s with a paused gateway | A frame that needs forwarding always awaits one: 0.58–0.65 s |
| With both gateways dead, only random nodes were tried | 1.1–3.1 s with half a site down | The same direct dial: 1.1 s |
| The frame header grew, and the protocol version did not | Checksum errors between builds | Version 2 |

The flapping-link test found a fifth. One successful dial marked the whole link as working, and the next
cut had to be detected again: the slowest request rose from 0.81 s to 0.92–1.42 s over 40 runs. A failure now
keeps the relay in use for 1 s, which gives 0.91–0.92 s.

## The Go client had its own mesh

It sent a bare id straight to the home node. Cold connections gave those a p99 of 457 ms, and a paused home
node cost the 1 s timeout that a cold connection needs. Sales now go through the local node at the shard's
index, which is a gateway to it. The price is that two nodes handle each bare id.

## Probes kept slow nodes slow

A 200-process run collapsed on a machine that other work had saturated. Counting packets by content showed
that about 70% were leader probes and their answers. Each silent route sent 20 a second to the silent node and
20 to other nodes, and a node that lacks CPU is silent to all its peers at once.

The silent node now gets four a second. The other queries go to one node per site and round, in one packet.
Skipping most of them in the local site, where a new leader announces itself, failed 3 of 10,000 seeds: a
restarted node has missed the announcement. Twenty silent shards cost 122
packets in their first second instead of 346. In a second saturated run, which was not controlled, probes were about a fifth
of the packets.

A `503` also stopped costing a log entry, since it claims nothing. That was not measured alone.

## Limits

- There is no relay inside a site. A node that cannot reach a leader there answers `home_unreachable`, and
  the client must try another.
- A stopped gateway delays requests for other nodes by one resend, 0.5 s. With a round trip of 300 ms it took two.
