# `escrowd dev` printed "Ready" after its data was deleted

**Found by** a model that reviewed the bootstrap's records.

**Symptom.** With `DIR/data` deleted, `escrowd dev` printed `Ready` after about 10 s, and no shard served. Without the watermarks, as after a reboot, it waited for its nodes instead.

**Cause.** The command deliberately creates no shard twice, and then waited only for `/readyz`. The watermarks halt every replica, and a halted replica does not make its node unready.

**Fix.** If the cluster has been created and every node's data directory is missing or empty, the command exits before it starts a node, and advises to delete the whole directory.

It still starts if any data directory has a file, so that a wiped node or site can be recovered in a drill. `Ready` then means only that the nodes are, and `escrowd cluster status` shows the stopped shards.

**Test.** `TestStartRefusesADirectoryWhoseDataIsDeleted`.

**Review.** On real processes, another model found that one empty directory still led to `Ready` with the first fix. An empty one now counts as missing, and an intact cluster still resumes.
The cost: a drill that wipes every node must start one before the command stops.
