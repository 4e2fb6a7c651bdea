# Removed nodes became voters again

**Found by** a model that tested growth and node maintenance on real processes.

**Symptom.** One spare missed a drain, and moved shards back to the drained nodes whenever it led. `node remove` succeeded between two moves, and stopping those nodes stopped a shard.

**Cause.** The command took the drain flag only from the responding node.

**Fix.** Each node reports the drains of its file, the status lists the others in `drain_unknown_at`, and `node remove` waits until that is empty.

**Cost.** One optional field in the status.

**Test.** `TestStatusNamesTheNodesThatLackADrain`, `TestRemovalWaitsUntilEveryNodeKnowsOfTheDrain`.

## Nodes that report nothing

The first fix skipped a node that was unreachable or ran an earlier build, as a model that reviewed it found. Such a node now counts as lacking the drain, if it is undrained and in the same site, since only those choose the site's voters.

**Cost.** A removal waits until each dead node of the site is started or drained, and until the site is upgraded.

**Test.** `TestStatusNamesUnreachableAndOlderNodesThatMayLackADrain`.

**Review of the wait for unreachable nodes.** A model saw the test fail without the fix. On real processes, a removal waited for a dead spare, and succeeded once that was drained.
A site with only three undrained hosts refuses that drain, so the error now also names the replacement.
