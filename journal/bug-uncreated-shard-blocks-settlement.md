# An uncreated shard blocked a settlement

**Found by** a model that reviewed the growth protocol.

**Symptom.** With a listed shard whose machine had not started, `cluster settle` timed out on that shard. Shards that were recovered meanwhile finished no close or deletion.

**Cause.** The settlement polled every shard of the file, and a new incarnation committed the map version of its recovery's file.

**Fix.** The settlement covers the highest version that a shard reports, and fails if that rises meanwhile. Before it serves, a new incarnation takes the committed version of a
surviving registrar. In turn, a registrar confirms an added shard only if that has fenced the same recoveries, so no confirmation of a retired incarnation counts.

**Rejected.** Writing the highest reported version into the recovery. A shard could then start to serve on the confirmation of the retired incarnation, unknown to the new one.

**Cost.** Two appended fields in an envelope. The inheritance needs cluster version 9 and a surviving registrar. Without them, the shard must be created before the settlement.

**Test.** `TestUncreatedShardDelaysNoSettlement`, `TestRecoveredShardInheritsTheCommittedMap`, `TestAddedShardCountsNoConfirmationOfARetiredIncarnation`.
These are the first to recover a grown cluster in the simulator. Its map oracle took a node's recovery step for a shard's report, and now skips that step.
