# The stream protocol

## Problem

Over HTTP/1.1 a waiting call holds a connection, so a slow node makes its clients open more. The Go client had
its own transport, a slot timer and a second retry layer to contain that. It needed one connection per node, with results
out of order.

## gRPC against WebSocket

Commit `2fbaa7f` has both, as `benchmarks/streams`. A client and a server process, each with one thread, exchange the same unparsed lines over
TLS, with 1 ms between messages. Figures are per call, from three alternating runs at a load of about 40 on 32 cores. gRPC was not built into the node.

| Carrier | Calls per message | Server CPU, µs | Client CPU, µs | Server reads and writes | Packets |
| --- | --- | --- | --- | --- | --- |
| gRPC, defaults | 1 | 165, 213, 236 | 429, 513, 541 | 6 | 4 |
| gRPC, fixed 4 MiB windows | 1 | 124, 133, 147 | 313, 320, 349 | 3 | 2 |
| **WebSocket** | 1 | 84, 96, 104 | 242, 261, 279 | 3 | 2 |
| gRPC, defaults | 64 | 3.0, 3.5, 3.7 | 7.4, 7.9, 8.2 | 0.094 | 0.062 |
| gRPC, fixed 4 MiB windows | 64 | 1.8, 2.4, 2.7 | 4.5, 5.3, 5.8 | 0.047 | 0.032 |
| **WebSocket** | 64 | 1.2, 1.6, 1.8 | 3.7, 4.2, 4.3 | 0.047 | 0.031 |

The pings with which gRPC sizes its windows double the packets. Fixed windows remove them, but each client must ask for that.
It then still costs 40% more server CPU, and would need a second server behind the port and HTTP/2 through load balancers.
A WebSocket begins as an ordinary request, so it passes the existing listener, origin check and roles. We give up generated
clients; the built-in WebSocket of Node.js made a call without any.

The library is `gobwas/ws`. By reading, `coder/websocket` needs `net/http` on the server and splits a client's message into writes of 4 KiB.

## The format

- **Lines are batch items**, so one parser and one renderer serve both, and the fallback for a balancer without upgrades reads the same results.
- **Calls are numbered implicitly.** A node can then refuse a whole read by counting newlines, in one result line.
- **A reader handles lines as they arrive.** Memory does not follow a message's size, and a stalled message reserves nothing.
- **Calls in progress do not stop the node's reading**, since those for one cut-off site would block all others. Only unread results do.
- **Heartbeats** are sent only after 100 ms without a result, so a healthy call costs two packets.
- **The token is the handshake's**, and is checked at each read. A token per call would still need one for the handshake and the layout, so the proxy keeps a client per token.

A test of truncated input found that the library returns `io.EOF` both for the end of a message and for a connection that ends inside a ping.
The second case passed half a line on.

## Overload

`benchmarks/overload` offers three times the closed-loop capacity to three nodes on one core. Other processes shared that core
(load 16 to 33), and the capacity moved by up to a factor of two within a run, so the goodput figures are rough.

| Admission | Runs | Goodput, first second | Later seconds | `503` p99, first second, ms | Later seconds |
| --- | --- | --- | --- | --- | --- |
| The limit from latency alone | 5 | 3, 7, 13, 24, 74% | 0–157% | 268–970 | 57–645 |
| Also a fixed 8,192 calls | 1 | 82% | 95–129% | 133 | 59–97 |
| A fixed 4,096 | 1 | 100% | 65–109% | 57 | 70–87 |
| A fixed 2,048 | 1 | 95% | 88–109% | 66 | 48–82 |
| **4,096, or the last 100 ms of work** | 6 | 45, 75, 84, 106, 127, 147% | 49–157% | 65–81 | 50–98 in 27 of 30; 104, 117, 159 |

A stream fills every slot before the latency-based limit has seen one window. The new bound counts only the shards that the node leads,
so calls that wait for another site use none of it. These runs do not establish 90% of the goodput in every second; that needs a core of its own.

## Clients other than the Go client

The Go client sends empty messages as keepalives and never an invalid frame, so its tests missed four faults.

- **Pings did not count as activity.** With a ping every 20 or 90 s, streams closed after 122 s, or after nginx's default of 60 s.
  All ten combinations of interval and path (direct, and both modes of both balancers) now last the 260 s of the run.
- **Status 1009 was sent but not received.** Closing a socket with unread data resets it. The node now discards frames up to the
  client's close frame. That also needs the writer to drop results after a close frame, since its error closed the socket.
- **Text was not checked for UTF-8.** `utf8.Valid` runs on whole lines, which never end inside a character.
- **Each stream kept the buffers of its largest write.** They now come from pools, which needs no timer. With 2,000 idle TLS streams
  that had each sent 400 calls, a node's resident memory fell from 599 to 244 MB in one run each. What remains is 40 KiB of fixed
  read buffers per stream and, presumably, `crypto/tls`'s record buffer, which has no API to shrink it.
