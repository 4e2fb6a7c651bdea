# One request without a token took every node out of nginx

**Found by** a model that tested the connectors.

**Symptom.** Four requests a second, each with 9 KB of headers and a large body, gave over 80% of all other callers `502`.

**Cause.** A node closes such a connection with the body unread, which resets it. nginx counted that as a failure of the node, repeated
the request at the other two, and then had no live upstream for `fail_timeout`.

**Fix.** `max_fails=0` in the termination block, so that no request can remove a node, whatever makes the node close. A node also closes
connections when it sheds load, so draining this one kind of request would not have been enough. A second tester confirmed that with a `Trailer` header.

The passthrough block was first left alone, since a caller cannot make a connection attempt fail. That tester then showed that the runbook's rolling
restart is quicker than `fail_timeout`: two restarted nodes were still marked when the third stopped, and all requests failed for up to 1.5 s.
Both blocks now have the setting.

**Cost.** nginx keeps trying a dead node. A refused connection costs little. A machine that is off costs the requests that are sent to it the 2 s
connect timeout, and `least_conn` limits how many those are.

**Test.** `TestRejectedRequestsDoNotRemoveNodesFromBalancer`. With the former file, the first such request gave the next caller `502`.
`TestBalancerServesDuringQuickRollingRestart` failed in both modes.
