# nginx refused every caller while all nodes ran

**Found by** a model that tested the connectors. Another found the second trigger, and the first fix's regression.

**Symptom.** Four requests a second without a token, each with 9 KB of headers and a large body, gave over 80% of all other callers `502`. So did
a `Trailer` header, and for up to 1.5 s the runbook's rolling restart.

**Cause.** A node closes such a connection with the body unread, which resets it. nginx counted that as a failure of the node, repeated
the request at the other two, and then had no live upstream for `fail_timeout`. In a rolling restart, two nodes were still marked when the third stopped.

**Failed fix.** `max_fails=0`, so that nothing marks a node. Both cases passed. But `least_conn` counts open streams, and a silent node has none, so it
became the first choice of every request: each waited 2 s, and most commands failed to connect. We had reasoned the opposite, that waiting connections
would steer requests away from it.

**Fix.** Each node is listed twice: once as before, and once as a `backup` that is never marked. nginx avoids a failed node while it has another, and
never runs out. This holds whatever makes a node close, so it does not depend on the node draining one kind of request.

**Cost.** None without a fault. While a caller keeps all nodes marked, nginx cannot avoid one that is really silent.

**Tests.** `TestRejectedRequestsDoNotRemoveNodesFromBalancer` and `TestBalancerServesDuringQuickRollingRestart` fail with the released file, and
`TestRequestsLeaveASilentNode` with the failed fix.
