# With one replica, a drain checked the wrong node

**Found by** a model that tested growth and node maintenance on real processes.

**Symptom.** After `node add --shard` in a site with a spare, `node drain` refused the spare and accepted the only copy of the added shard.

**Cause.** The check assumed that a shard has the index of its node.

**Fix.** It looks up the node's preferred shard.

**Cost.** None.

**Test.** `TestDrainWithOneReplicaFindsTheNodeOfAnAddedShard`.
