# An export used another request's token scope

**Found by** the race detector, in `make test-race`, before any release had scopes.

**Symptom.** A restricted token's export could list other callers' grants, and an unrestricted one could silently omit some.

**Cause.** An export's lines are written after its handler has returned the `Exchange` to the pool. The filter read the scope from that `Exchange`, which the next request overwrites.
Without a concurrent request the old value stayed, so every test passed.

**Fix.** The handler copies the scope. The `Exchange` now loses its scope when it is released, not when it is acquired, so `TestRestrictedTokenReachesOnlyItsScope` fails for any such use.
The other two streamed responses, of batches and of the proxy, read nothing from their `Exchange`.
