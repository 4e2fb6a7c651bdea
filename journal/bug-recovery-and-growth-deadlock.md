# A recovery and a growth waited for each other

**Found by** a model that reviewed the fixes for uncreated shards. The previous release has it too.

**Symptom.** A shard was added to `iad`, and then one to `fra`, which was lost before the bootstrap. With every machine running, each repeat of `cluster recover` and of `cluster bootstrap` timed out.

**Cause.** The new incarnation of the second shard waits for its registrar, the first. A recovery inherits no records before all of its shards have started, and the bootstrap created the first only once every initial shard served.

**Fix.** The bootstrap does not wait for a new incarnation that has a leader. That wait only guards against unmounted directories, on which a shard has none.

**Rejected.** Inheriting the records of the started shards first. They would serve while the recovery is pending, and a repeat could create them again.

**Cost.** None. The recovery still needs the uncreated shard's machine, or its replacement.

**Test.** `TestBootstrapCreatesTheRegistrarOfAPendingRecovery`.
