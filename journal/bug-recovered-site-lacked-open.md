# A recovered site refused a pool whose open it had lost

**Found by** a model that added disasters to the promise check.

**Symptom.** A site was lost just after an open. Until the settlement, its new ids got `423 pool_closed`.

**Cause.** A pool's sale arrives with its rights, and a shard that takes the pool for closed asks for none.

**Fix.** Before a frozen shard first treats a pool as closed, it exchanges that sale with a surviving shard. The previous release answers the same message.

**Cost.** Such a call gets `503 recovering` for one round trip, or while no survivor is reachable.

**Test.** `TestRecoveredSiteSellsAPoolWhoseOpenItHasLost`.

**A second model reviewed** it on real processes, with the surviving site on `121a5fa5`. Pools that were opened just before the loss gave `503` at most once per shard, and never `423`.
A closed pool gave `503` behind a cut, and `423` after the heal. The promise check's exemption is gone.
