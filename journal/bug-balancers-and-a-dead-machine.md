# The balancers refused callers when a machine with several nodes died

**Found by** a model that tested the connectors.

**Symptom.** After all nodes of one machine were killed, callers got the balancer's own `502` or `503`, although the site's other nodes served.

**Cause.** Both files allowed three or four attempts, and a machine's nodes are neighbors in the list, so every attempt could reach a dead one.
HAProxy's `leastconn` made that certain: a dead node has no connections.

**Fix.** HAProxy uses `roundrobin`, and both make up to 9 attempts.

**Rejected.** `observe layer4` with `mark-down`: nodes that shed handshakes would all be marked down. Unlimited attempts in nginx: one invalid
request would visit every node.

**Test.** `TestBalancersServeWhenAMachineDies`. Three of its four cases failed before the fix.

**Cost.** A request that fails everywhere is sent 9 times. HAProxy no longer prefers a restarted node for new connections. It also keeps giving paused nodes their share until
its checks fail. A model that reviewed the change paused 4 of 12 nodes, in one run each: 1,380 grants against 4,697 with `leastconn`, and 32 against 12 calls waited 6 s.
`roundrobin` stays, since a delay is better than a refusal.

**Eight retries were too few.** `TestBalancersServeWhenAMachineDies` got HAProxy's `503` in one CI run, and in 1 of 72 repeats. Streams that reconnect advance the same rotation,
so a request can miss the live nodes and meet the dead ones again. The limit is now 16, and 0 of 72 repeats failed. That alone proves little, so 220 shortened runs logged the retries:
12 requests needed over 8, and one reconnecting stream over 16. In that test 80% of the nodes are dead; no limit excludes a miss, but its chance falls with that share to the power of the attempts.
