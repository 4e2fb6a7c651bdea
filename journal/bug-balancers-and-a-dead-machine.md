# The balancers refused callers when a machine with several nodes died

**Found by** a model that tested the connectors.

**Symptom.** After all nodes of one machine were killed, callers got the balancer's own `502` or `503`, although the site's other nodes served.

**Cause.** Both files allowed three or four attempts, and a machine's nodes are neighbors in the list, so every attempt could reach a dead one.
HAProxy's `leastconn` made that certain: a dead node has no connections.

**Fix.** HAProxy uses `roundrobin`, and makes up to 65 attempts. nginx makes 9.

**Rejected.** `observe layer4` with `mark-down`: nodes that shed handshakes would all be marked down. Unlimited attempts in nginx: one invalid
request would visit every node.

**Test.** `TestBalancersServeWhenAMachineDies`. Three of its four cases failed before the fix.

**Cost.** A request that fails everywhere is sent that many times. HAProxy no longer prefers a restarted node for new connections. It also keeps giving paused nodes their share until
its checks fail. A model that reviewed the change paused 4 of 12 nodes, in one run each: 1,380 grants against 4,697 with `leastconn`, and 32 against 12 calls waited 6 s.
`roundrobin` stays, since a delay is better than a refusal.

**Eight retries were too few, and so were 16.** `TestBalancersServeWhenAMachineDies` got HAProxy's `503` in one CI run, and in 1 of 72 repeats. Concurrent requests advance the same rotation,
and a retry avoids only its last node, so each attempt is a random choice. With 8 of 10 nodes dead, 32 callers sent requests for 1.9 s, once for each limit:

| `retries` | Failed requests | 0.8 to the power of the attempts |
| --- | --- | --- |
| 8 | 842 of 8,433 | 13% |
| 16 | 79 of 8,352 | 2.3% |
| 32 | 0 of 4,453 | 0.06% |
| 64 | 0 of 6,289 | 1 in 2 million |

The limit is now 64. None excludes a miss, but with half of the nodes dead its probability is 2^-65. `TestHAProxyServesConcurrentCallersWhenAMachineDies` failed 11 of 20 runs with 16, and 0 of 60 with 64.
Requests that a node rejects with `401` or `431` caused no more handshakes. In the [burst](bug-haproxy-burst.md) that overloads the nodes, 5,611 to 5,795 of 6,000 callers failed, against 5,350 to 5,604, in three runs each.
`option redispatch 2` would outlast the checks, but was not tried: it waits a second at every dead node.
