# Small defects of the Go client and the proxy

**Found by** models that tested or read the client and the proxy. None of the fixes has a cost that a user would notice.

| Symptom | Cause and fix | Test |
| --- | --- | --- |
| `SendItem` with invalid UTF-8 closed the shared streams until its deadline | The node closes a stream on such text, and the client retried. It now refuses the item | `TestItemWithInvalidUTF8IsRefusedAtOnce` |
| An export whose node died made the command exit with 1, and one that `Close` ended was not `ErrClosed` | Both were plain errors. They are `ErrUnavailable` and `ErrClosed` | `TestInterruptedExportNamesItsCause` |
| 96 slow exports blocked every pool call and token check at a node | They shared its connections, and now have their own 96 | `TestSlowExportsBlockNoPoolCall` |
| Without WebSocket, a call never left a node that sent only heartbeats | Each heartbeat reset both timers of the batch. It now has a stream's third timeout | `TestBatchLeavesANodeThatSendsOnlyHeartbeats` |
| The proxy accepted a token that ends in U+00A0, which a node refuses | The client trims Unicode space. The proxy now escapes such a token, so that a node judges it | `TestTokenWithSurroundingSpaceIsRefusedAsAtANode` |
| The proxy gave ids to a read token whose check had got `503` | Any status but `401` and `403` counted as role sell. Only ids do now | `TestUnavailableNodeVerifiesNoToken` |
| The Go example said "seats returned" when its cancel had failed, and the Node example did not retry `408` | Both were found by reading, and are corrected | `TestGoExampleReportsAFailedCancel`, `TestNodeExampleRepeatsARequestThatTimedOut` |

**The examples under faults.** While one node of three at a time was paused or killed for 60 s, 1,013 runs of the Go checkout and 226 of the Node.js one all printed the expected result.

**No bug: a `401` from a first node whose tokens file is old.** By reading, it ends the call although other nodes would serve it. The response is true and changes nothing, and the documented
rotation copies the file before any client uses the token. Trying other nodes would keep a revoked token working for as long as one node is out of date.

See also [a `TTL` of 0](bug-zero-ttl.md) and [exports to HTTP/1.0 callers](bug-truncated-export-behind-balancer.md).
