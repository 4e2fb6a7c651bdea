# Removed nodes became voters again

**Found by** a model that tested growth and node maintenance on real processes.

**Symptom.** One spare missed a drain, and moved shards back to the drained nodes whenever it led. `node remove` succeeded between two moves, and stopping those nodes stopped a shard.

**Cause.** The command took the drain flag only from the responding node.

**Fix.** Each node reports the drains of its file, the status lists the others in `drain_unknown_at`, and `node remove` waits until that is empty.

**Cost.** One optional field in the status. A node of an earlier build, or an unreachable one, is not checked.

**Test.** `TestStatusNamesTheNodesThatLackADrain`, `TestRemovalWaitsUntilEveryNodeKnowsOfTheDrain`.
