# The proxy relayed a dot segment in a path

**Found by** a model that tested the clients.

**How it showed.** `GET /v1/pools/%2E%2E/audit` reached the balancer as `/v1/pools/../audit`.

**Cause.** The proxy moved only names with a slash to the query.

**Fix.** It moves every name that a normalizing balancer could change, as the Go client does.

**Test.** `TestRelayedPathSurvivesNormalization`.
