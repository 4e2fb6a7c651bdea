# Idle connections leave the HTTP server

**Problem.** 10,000 TLS connections that each sent one grant and stayed open took a node to 472 MB. The sizing formula gave 200 MB, and the same grants on one connection needed 50 MB.
The manual tells callers to keep connections open, and a node admits 16,384.

**Cause.** For as long as a connection is open, fasthttp keeps a read buffer of 17 KiB, a write buffer, a request context, and a goroutine whose stack has grown in the handshake. The garbage collector doubles the sum.

| Option | Result |
| --- | --- |
| Only add a term to the formula | 42 KB per connection: 690 MB at the limit, for connections that do nothing |
| fasthttp's `ReduceMemoryUsage` | Not run. By its source it keeps the read buffer and the context when request bodies are streamed, which they must be so that a token is checked before a body is read |
| A smaller read buffer | Not run. It is also the header limit, which must hold the names of 200 pools |
| Close idle connections above a count | Not run. Their next requests would each cost a handshake, and a busy node accepts few |
| **Suspend a connection after 1 s without a request** | 213 and 222 MB in two runs, or about 17 KB per connection |

**Design.** fasthttp's idle timeout is now 1 s. A wrapper turns the `Close` that follows it into a suspension: a new goroutine with a small stack reads one byte, for the rest of the 2 minutes, and passes the connection back.
It does so through a second listener and not `ServeConn`, because a shutdown closes listeners and then waits, whereas `ServeConn` could start a request after it had returned.
fasthttp counts a resumed connection's requests from 1 again, so the wrapper keeps the connection limit and the detection of stale requests from treating it as new.

The formula has a term for the rest, which by the types involved is the TLS state, its buffers and the stack. Freeing those would take a private TLS implementation and poller.
