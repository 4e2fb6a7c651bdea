# The status of the pool `show/audit` was the audit of `show`

**Found by** a model that tested proxies.

**Cause.** A proxy that decodes `%2F` turns one path into the other. The Go client noticed, but could not read the pool, and `escrowd proxy` passed the wrong document on.

**Fix.** The Go client, the commands and `escrowd proxy` put every name with a slash in the query, which proxies do not normalise.

For another caller behind such a proxy no fix is possible at the node, which receives the same bytes as for a real audit of `show`. The response names its pool, and the query form avoids it.
Refusing such names was rejected: it would break callers without that proxy, and a read of the absent pool would still return the audit.

**Cost.** None.

**Tests.** `TestPoolNamedLikeARouteIsReadThroughAProxyThatDecodesSlashes`, `TestRelayKeepsASlashOutOfThePath`. Each fails with its fix undone.
`TestKnownBugProxyThatDecodesSlashesTurnsAStatusIntoAnAudit` shows the other callers.
