# A recovered site refused a pool whose open it had lost

**Found by** a model that added disasters to the promise check.

**Symptom.** A site was lost just after an open. Until the settlement, its new ids got `423 pool_closed`.

**Cause.** A pool's sale arrives with its rights, and a shard that takes the pool for closed asks for none.

**Fix.** Before a frozen shard first treats a pool as closed, it exchanges that sale with a surviving shard. The previous release answers the same message.

**Cost.** Such a call gets `503 recovering` for one round trip, or while no survivor is reachable.

**Test.** `TestRecoveredSiteSellsAPoolWhoseOpenItHasLost`.
