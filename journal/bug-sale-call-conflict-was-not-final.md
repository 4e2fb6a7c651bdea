# A sale call took effect after its `id_conflict`

**Found by** a model that checked clients' records against the promises, on real processes. `121a5fa5` has it too.

**Symptom.** During a cut, one id was sent as an open to one side and as a close to the other. The open's repeat at the second side got `422`. After the heal the same request got `200`, and the pool sold.

**Cause.** A shard compared the parameters with a call that was not yet applied. A merge keeps the id's lowest stamp, with that stamp's parameters.

**Fix.** A conflict waits for the announcement, as a replay does. Until then it gets `503 timeout`, without `pending_sites`, which would say that it is saved.

**Cost.** During a cut, a conflicting call gets `503` instead of `422` at a shard that has not announced that id itself.

**Test.** `TestSaleCallGetsNoConflictBeforeItsStampIsFinal`.

**Review.** Another model read the change, and saw the test fail without it. On real processes, a conflict with a finished call got `422` at every node of a cluster with one site on `121a5fa5`.
