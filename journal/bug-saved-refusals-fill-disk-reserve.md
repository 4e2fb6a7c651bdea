# Saved refusals filled the disk reserve

**Found by** a model that tested the core on small volumes.

**How it showed.** With 20 MiB free, a caller repeated used ids with another `ttl_ms` each time. After 11,000 responses of `422 id_conflict`, the voters exited with `ENOSPC`.

**Cause.** Only the decisions checked the space level. A refusal is saved for each set of parameters, and nothing checked there.

**Fix.** `saveRefusal` responds with `503 overloaded` instead of a refusal that it has no space to save. The other writes that return no unit check the level too: a release of a grant that has
no units left, the confirm or cancel of a refused id, a scoped closure, a raise at its origin, a child's registration, and the refusals of deletions and of opens and closes.

**Cost.** Below three quarters of the reserve, those get `503` instead of their `4xx`. Below 10 MiB, new opens and closes get it too.

**Test.** `TestRefusalsAreNotSavedInTheReserve`.
