# The status of the pool `show/audit` was the audit of `show`

**Found by** a model that tested proxies.

**Cause.** A proxy that decodes `%2F` turns one path into the other. The node receives the same bytes as for a real audit of `show`.

**First fix.** The Go client, the commands and `escrowd proxy` put every name with a slash in the query, which proxies do not normalise. Refusing such names was
rejected then, because it breaks callers without that proxy. Other HTTP callers still got the wrong document, and each new route added a name.

**Fix.** A new pool's name cannot end in a slash or a backslash and `adjustments`, `audit`, `close`, `grants`, `open`, `placement` or `schedule`. The last two are
reserved before their routes exist, since a pool that already has such a name cannot be refused. For the same reason the pool's origin decides, and not the HTTP layer: it
replays the creation of an existing pool, which keeps working. Such a pool stays ambiguous behind that proxy, unless its name is in the query.

**Ids need no rule.** Only `POST` follows an id with a segment, and no `POST` addresses the id itself. A decoded `GET` of `order/cancel` is therefore `405`, and its confirm is `404`.

**Tests.** `TestDecodedPathOfANewNameReachesNoOtherRouteOrName` derives its names from the route table, so it also fails for a later route that makes an id or a pool ambiguous.
`TestOnlyNewPoolsCannotBeNamedLikeARoute` opens a directory in which the previous release created `show/audit`.
`TestPoolNamedLikeARouteIsReadThroughAProxyThatDecodesSlashes` and `TestRelayKeepsASlashOutOfThePath` cover the first fix.

**Review (model-labelled).** `TestOnlyNewPoolsCannotBeNamedLikeARoute` fails without the refusal. A real node refused the five routes' words, and `audit` also after a backslash or two slashes.
