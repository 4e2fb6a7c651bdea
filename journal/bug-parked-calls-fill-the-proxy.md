# Waiting confirms made the proxy refuse every sale

**Found by:** a model that tested clients and the proxy.

**How it showed:** During a cut, 9,000 remotely durable confirms waited for their copy. The proxy refused new grants of its own site, which a node granted.

**Cause:** The proxy counted a call against its home site until the response, whatever it waited for.

**Fix:** The client reports a node's status 102 to the proxy, which divides the limit between what calls wait for: the copy, a pool, or an existing grant. One of these gets at most half. A call without room gets `503 timeout` at once, as at a node. A refusal before sending would have left a paid hold unconfirmed.

**Cost:** At most 4,096 single calls or 8,000 batch items of the own site wait for the copy, or for one pool. Releases, which name no pool, share one such half.

**Test:** `TestParkedCallsLeaveSlotsToOtherCalls`.
