# Pool calls stayed at a node that was cut off from its peers

**Found by** a model that tested the clients on real processes.

**Symptom.** For the whole fault, the proxy and the commands listed no pools, although other listed nodes served. Behind TCP passthrough, a third of the Go clients got `503` for every pool call.

**Cause.** Calls moved only after an error, and an incomplete read is a `200`. Behind passthrough a move led to the same URL, and so to the same connection.

**Fix.** If a layout shows a missing leader in its node's own site, and that node is not ready, calls move to a ready one. `Connect` considers only the listed endpoints, and keeps its site.
Behind a balancer, such a layout closes the idle connections, and so does `503 home_unreachable` or `timeout`.

**Cost.** `Connect` can take 1 s longer during such a fault, and retries behind a balancer need a handshake. Reads stay incomplete until the next layout, for up to 10 s.

**Tests.** `TestFirstReadAvoidsAnIsolatedEndpoint`, `TestReadsLeaveANodeThatBecomesIsolated` and `TestPoolCallLeavesAConnectionToAnIsolatedNode` fail without the fix.
