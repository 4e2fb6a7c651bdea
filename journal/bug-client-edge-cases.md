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
| The Go example said "seats returned" when its cancel had failed, and the Node example did not retry `408` | Both were found by reading, and are corrected | None |

**Not changed: a computed `TTL` of 0 makes a permanent grant.** Go cannot tell it from an omitted `TTL`, which is the documented way to ask for one. Only a new
mandatory field would separate them, and that would fail the permanent grants of every existing program. `TestNonzeroTTLNeverMakesAPermanentGrant`
shows that no rounding, negative value or overflow turns another `TTL` into 0.

**No bug: exports to HTTP/1.0 clients.** They have no final chunk, but the node and the proxy reset the connection of an incomplete one.
