# The balancers held a sale for 60 s at a silent node

**Found by** a model that tested the connectors.

**Symptom.** A request on a pooled connection to a node that had lost power waited 60 s. HAProxy then gave `504`, and did not repeat it. Behind nginx,
a proxy's readiness check failed too, since it gave up before nginx's 2 s connect timeout marked the node.

**Cause.** The files used one timeout for sales and for exports, and HAProxy's `retry-on` lacked `response-timeout`.

**Fix.** Grant, batch and id calls, which a running node answers in 4 s, are repeated at another node after 6 s. nginx's connect timeout is 750 ms.
`on-marked-down shutdown-sessions` was rejected: it closes callers' connections without repeating their requests, also on a node that is merely unready.

**A bug that the fix spread.** The same model then had a pool deleted after its only `DELETE` got `409 pool_in_use`. The balancer had repeated the call, and the
first copy ran when its node resumed. nginx had always done that, and HAProxy did with `response-timeout`. The fix made neither repeat a deletion or a vouch, so the caller
got a `502` or `504`, and knew that the outcome was open. A model that reviewed it then found that HAProxy kept the node's
connection open after the caller had left, so the node could not drop the deletion. `option abortonclose` ends that.
Since [deletions have a key](bug-delayed-deletion.md#the-key-replaces-the-fence), balancers may repeat them: `TestDeletionThatABalancerDeliversLateHasNoEffect`.

**Cost.** A node that takes over 6 s causes up to two more copies of the request. A handshake that takes over 750 ms moves to another node.

**Not fixed.** On a busy machine, 2,000 callers that connected at once saturated a balancer with one core, probably with TLS handshakes. HAProxy's own health checks then
failed, and it granted almost nothing while they kept retrying. nginx gave some `504`s with the shorter connect timeout. A `maxconn` per server helped in two runs of three,
and would also count streams, so it was not adopted. The manual says to size the balancer for that burst.

A second attempt measured each process. In 20 s the balancer used 19 to 24 s of CPU, and each node under 3 s. It interleaves all handshakes, so none ends before its caller's timeout.
Longer health checks and connect timeouts kept the nodes up, but granted 0 to 22 of 40,000. `tune.maxaccept 1` recovered in one run of three, and in one of two with longer checks.
In the test below, `maxsslrate 100` granted 49 of 444 callers and `maxsslrate 1000` none of 348. A fixed rate would also throttle a balancer with many cores. `TestKnownBugOneThreadOfHAProxyServesNoBurstOfCallers` measures one handshake, and starts
as many callers as take 2.5 s of CPU time, since a fixed number would pass on a faster machine. It granted 6 of 398 callers, and 5 of half as many, and passed when they were spread over 5 s. It accepts that failure only if attempts timed out, and a single caller gets a grant before and after the burst.

**Test.** `TestRequestsLeaveASilentNode`. Before the fix, batches reached the test's 10 s timeout behind both balancers.
