# One burst made HAProxy mark every node down (partly open)

**Found by** a model that tested the clients.

**Symptom.** 2,000 connected callers each sent a grant a second, starting together, to three nodes on one core. Under 8,100 of 24,000 were granted.

**Cause.** Each concurrent request opens a connection to a node, and the health checks wait behind those handshakes. With 4,000 callers there was a second cause: HAProxy keeps no idle connection
once a quarter of its descriptors is in use, so every request cost a handshake.

**Fix.** Only the second: that limit is now 55%. `TestHAProxyReusesConnectionsBesideManyIdleCallers` counted 210 handshakes for 200 requests before.

| Tried for the first, once each | Grants of 24,000, with 2,000 callers | Of 48,000, with 4,000 |
| --- | --- | --- |
| Unchecked backup servers | 1,186 | 105 |
| A higher descriptor limit | 5,505 | 335 |
| That, and a connect timeout of 6 s | 16,062 | 22,634 |
| That limit, `timeout queue 6s`, and `maxconn 512` per server | 2,656 | 16,279 |
| The same with `maxconn 128` | 23,666, and no error | 47,171, and no error |

The last works, and the manual describes it. It is not the default, on paper: three nodes would have 384 slots for all pools, which 100 calls a second fill if they wait 4 s at a blocked pool.

`fall 12` in place of `fall 3` passed the test below, in one run. It was not adopted: a check cannot count a timeout differently from a `503`, so a silent or unready node would get sales for 12 s instead of 3.

`TestKnownBugHAProxyFailsABurstOnOpenConnections` is an expected failure. Two versions relied on the nodes' CPU being slow, with a core each and then with one for all,
and each passed on a faster machine, which failed CI. A relay in front of each node now admits connections at a fixed rate. Unlike a node, it also spends that time on abandoned connections.
`TestHAProxyWithAConnectionLimitServesABurst` passes the same workload with the remedy. With 3,000 callers that control failed on oversubscribed cores, so both are scaled to a quarter.
