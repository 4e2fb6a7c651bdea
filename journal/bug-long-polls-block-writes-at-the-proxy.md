# Long polls blocked the writes of a Go client or a proxy

**Found by** a model that tested the feed on real processes: closes got `503` while many polls waited or had been abandoned.

**Cause.** A poll holds for up to a minute what other calls hold for milliseconds. The first two rows were reported, and the others come from reading.

| Shared with writes | Fix |
| --- | --- |
| The client's 96 connections to a node | The feed has its own, without a limit |
| The proxy's connections, also after the caller had left | At most 256 reads, or an eighth of the connections. Further ones get `503 overloaded`, and their connection is closed. A poll ends within 0.5 s of its caller |
| The retry slots, of which there are four after a failure | Reads of the feed need none. They still back off |
| The connections of probes: each poll sent four probes a second | At most eight per `wait_ms` |

**Rejected.** A second pool of 96 connections would make the 97th poll get its events a minute late. Letting an abandoned poll finish would save a TLS handshake, but one consumer with
a short timeout would then hold every slot. Neither was measured.

**Cost.** A poll with `wait_ms=60000` leaves a paused node after 8 s, and no longer after 0.75 s.

**Tests.** `TestLongPollsTakeNoConnectionOrRetrySlotOfAWrite` and `TestLongPollsAreBoundedAndEndWithTheirCallers` fail without each of the first three fixes. The fourth has no test.
