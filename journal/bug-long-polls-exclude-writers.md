# Long polls of the feed took a node's connections from writers

**Found by** a model that abandoned 1,500 polls with `wait_ms=60000`, at a node with 1,024 descriptors.

**Cause.** fasthttp does not tell a handler that its caller has left, so each poll kept its socket for the whole minute. Polls whose callers stayed were not bounded
either, and neither were pages in progress, which have up to 10,000 events each.

**Fix.**

- A poll checks its socket before each interval of its wait, so it ends within about a second of its caller.
- A page takes one of the route's 128 slots for large reads. It keeps the slot until a large body is written, since a caller that does not read holds that memory.
- A poll that must wait exchanges that slot for one of 256, or of a quarter of the connection limit if that is less. Without one it gets `503 overloaded`.
- A refused reader's connection is closed if over half of the limit is in use.

| Option | Verdict |
| --- | --- |
| Only detect the close | Callers that stay still take every connection |
| One count for pages and waits | 128 idle consumers would stop one that is behind |
| Refuse by `wait_ms`, before the read | A consumer that is behind sends the same `wait_ms`, and would not have waited |
| An empty page in place of the `503` | A consumer repeats that at once, and `Retry-After` slows it |
| Always close after a refusal | Behind a balancer each refusal would cost a TLS handshake, which writers need too |

**Cost.** A caller that closes only its sending half gets an empty page early. Its cursor stays valid.

**Tests.** `TestAbandonedLongPollsReleaseTheirConnections`, `TestWaitingLongPollsExcludeNeitherWritersNorOtherReaders` and `TestUnreadEventPageKeepsItsSlot`.
