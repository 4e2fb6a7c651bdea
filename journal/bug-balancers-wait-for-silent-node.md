# The balancers held a sale for 60 s at a silent node

**Found by** a model that tested the connectors.

**Symptom.** A request on a pooled connection to a node that had lost power waited 60 s. HAProxy then gave `504`, and did not repeat it. Behind nginx,
a proxy's readiness check failed too, since it gave up before nginx's 2 s connect timeout marked the node.

**Cause.** The files used one timeout for sales and for exports, and HAProxy's `retry-on` lacked `response-timeout`.

**Fix.** Grant, batch and id calls, which a running node answers in 4 s, are repeated at another node after 6 s. nginx's connect timeout is 750 ms.
`on-marked-down shutdown-sessions` was rejected: it closes callers' connections without repeating their requests, also on a node that is merely unready.

**Cost.** A node that takes over 6 s causes up to two more copies of the request. A handshake that takes over 750 ms moves to another node.

**Test.** `TestRequestsLeaveASilentNode`. Before the fix, batches reached the test's 10 s timeout behind both balancers.
