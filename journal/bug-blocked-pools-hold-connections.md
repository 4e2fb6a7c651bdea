# Several blocked pools could hold every connection

**Found by** the model that wrote the [shared limits](shared-limits.md), by calculation. It was reproduced in the engine, not on real processes.

**Symptom.** Waiting calls of eight pools occupied 17,348 connections, of which a node has 16,384, so the buyers of other pools were refused.

**Cause.** The limit on waiting calls kept only one pool below the connection limit, and ignored a low limit on open files.

**Fix.** A connection with a waiting call takes a slot of its pool, and there are three quarters as many slots as connections. Lowering the limit on calls was rejected, because a batch or a stream
has many on one connection.

**Cost.** One pool can have 6,144 waiting single requests per node instead of 12,288. Further ones get `503 timeout`.

**Test.** `TestBlockedPoolsLeaveConnectionsForOthers`.

## Two overloads that needed no change

Three nodes shared two cores of a busy machine, without TLS, under 1,000 single grants a second that were retried until granted. Each is one run.

| Overload | During it | Normal service after its end |
| --- | --- | --- |
| 11,000 more connections in a closed loop, for 20 s | 15,000 to 28,000 grants a second in the sampled seconds after the first | 2 s |
| All nodes paused for 20 s, with up to 4,000 connections each | | 5 s, and every call was answered |

The delay of a flood's `503` is [deliberate](admission-control.md): without it sales stop. The one [backlog that never cleared](connection-storms.md#a-run-that-did-not-recover) did not recur.

The promise check's scenario `site-backlog` combines both: 12,000 single requests reach a site that was paused for 20 s, and each must be decided within 10 s. It has no TLS, and is not in CI's set.
