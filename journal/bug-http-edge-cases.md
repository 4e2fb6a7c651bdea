# Three small faults of the HTTP server

**Found by** models that tested the API and the load balancers.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An empty `prefix=` or `cursor=` got `200`, so an unset shell variable audited every pool, or restarted the audit | Each handler checked its own parameters | The query parser refuses every empty value | `TestEmptyQueryParameterIsRejected` |
| A frame length with its top bit set closed a stream without status 1002 | The library's error is not a `ProtocolError` | It is handled like one | `TestFrameLengthWithItsTopBitSetClosesStreamWithItsStatus` |
| A balancer reported `502` in place of a `431` or `400` | Closing a socket with unread input resets it | The node ends its output, and discards input for up to 0.5 s | `TestUnreadableRequestGetsItsResponseWithoutAReset` |

**Cost.** Refusing the empty `prefix` broke the released client, so [it is accepted again](bug-empty-audit-prefix.md).
