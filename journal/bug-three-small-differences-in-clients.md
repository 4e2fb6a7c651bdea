# Three small differences that were not changed

**Found by** a model that tested the clients. All three are in `121a5fa5` too, and no fix was built.

| What it saw | Cause | Decision |
| --- | --- | --- |
| `Client.Grant` returns no channel when the token supplies it | The `201` has no channel, so the client copies the request's | A saved response's body must not change. The method's comment now says what it returns |
| A proxy behind a balancer showed a pool as existing right after its own `204`, for 9 of 10 pools | It relays the read, and the balancer selects a node whose table is up to 1 s old | That is within the stated age of a status, and only the deleting node promises more. Delaying every such read by 1 s would slow proxies that need no delay. [The proxy's page](../docs/proxy.md) states it |
| A token with a pool prefix reads a sold-out choice, with its reference, that also listed a foreign pool | The record keeps only the first option | The token could equally read that choice had its first option been granted, and no units move. It is a [known issue](../docs/known-issues.md#access) |
