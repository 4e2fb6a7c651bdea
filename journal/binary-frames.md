# Binary frames for the Go client and the proxy

## Problem

In batches, JSON cost a node 1.1 µs of its 9 per decision, and the sender 1.9. The Go client already avoided reflection, with an encoder and a scanner
that both knew the exact layout of a node's JSON. A prototype of fixed binary records for plain grants took the nodes from 9.0 to 7.8 µs and the sender from
1.9 to 0.6, but its rate stayed within the noise: 394 (355–423) against 365 (346–441) thousand a second. Parsing is not on the event loop.

So the gain is CPU, and the risk is a second parser. Most wrong answers of earlier releases came from one kind of request that skipped a check.

## Options

| Option | For | Against |
| --- | --- | --- |
| Fixed records, as in the prototype | Fastest | A layout and a validation for each operation |
| A generated decoder into a struct | No hand-written decoding | It cannot tell an absent member from 0, or report an unknown one. It needs a second validation, or a rewrite of the JSON errors. Not built |
| `protocol.Request` itself | Its codec exists | A client could set the scope and the router's fields |
| Numbered members, as in Protocol Buffers | About 20 bytes less per call | A table of numbers on both sides, and a converter for the JSON fallback. Not built |
| **The JSON object, in MessagePack** | The node's parser works on undecoded members, so only "read a string", "read an integer" and "split an array" differ | Names travel with each call |

The last was chosen. The encoder of calls and both directions of results are generated. Only the splitting of a call into its members is written by hand, in 90 lines.
`TestFramesHaveTheRequestsAndErrorsOfJSON` compares even the error texts, and `FuzzParseCallFrame` checks that every accepted frame means what its JSON does.
Behind a balancer without WebSocket, one library call converts a call to JSON.

Refusals keep their problem documents, and the proxy asks for JSON bodies. It could render them itself, which would save a node about 0.1 µs, but then "a replay is identical"
would depend on every proxy's release.

## Gain

Three alternating runs on a quiet 32-core machine, of the commit and its parent. The host withheld CPU in one run of the parent. CPU is µs per decision.

| Callers of the Go client | Thousands/s, before → after | Nodes' CPU | Client's CPU |
| --- | --- | --- | --- |
| 4,096 | 279 (228–283) → 284 (269–285) | 12.9 (12.6–14.6) → 11.7 (11.5–12.4) | 11.1 (11.0–11.6) → 10.0 (10.0–10.6) |
| 256 | 74 (65–82) → 79 (74–79) | 36.3 → 34.5 | 16.3 → 15.5 |
| 1 | 0.89 (0.88–1.17) → 0.98 (0.97–0.98) | | |

That is about 1 µs on each side, and no clear change of the rate. I had expected more of the client, but its time goes to
[waking goroutines](call-groups.md#the-client). Parsing a frame now takes a node about 0.25 µs, and encoding its result 0.1.

## What went wrong

- The generated encoder omits zero values. A `TTL` between −1 ms and 0 rounded to 0, which would have turned an invalid hold into a permanent grant. It now rounds away from zero.
- It omits a nil list but not an empty one, so `AnyOf: []string{}` got `400`. The promise check found that.
- Ids and pool names are still copied out of the frame, which is two allocations per call. The prototype shared one copy of the message, but one ten-minute hold would then retain all of it.
