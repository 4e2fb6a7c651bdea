# The promise check enforced 10 s where the manual promises 2 s

**Found by** a model that compared the documents with the checks. It also noted that no scenario deleted a pool, overloaded a node, or had fewer brokers than shards.

**Cause.** The limit was set so that a busy machine could not fail a run. A recovery of 9 s would have passed.

**Fix.** From 2 s after a heal, every shard must have granted, no attempt may get a `503` other than `overloaded`, and no request may take over 2 s. The time starts once every
running node responds, and does not run while the script slows a node, since the manual excludes both. The check measures the machine instead of assuming the worst: a
timer and a sync every 50 ms record each stall of over 150 ms, and the 2 s start again after one. The 10 s still apply throughout, so nothing passes that failed before.

Bounding a request's whole wait by 2 s from the heal was rejected. That wait includes the check's own backoff and its attempts at paused nodes, and reached 1.9 s in a correct run.

The scenarios `one-broker`, `deletions` and `overload` are new, and run in CI. The overload comes from slow nodes and one burst, because a flood would take the CPU from concurrent scenarios.

**Cost.** Three more scenarios of about 20 s each.

**Tests.** `TestTwoSecondLimitAppliesUnlessTheMachineStalled`, and the planted defects of deletions in `TestEachPlantedDefectIsReported`.
