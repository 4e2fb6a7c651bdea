# Nodes are ready while no shard has ever served

**Found by** a model that tested the first start, on real processes.

**Symptom.** One machine did not start, so the bootstrap timed out with every shard pending. After 10 s the other sites' nodes passed `/readyz`, and gave `503` to every write.

**Cause.** A follower of a shard that waits to be registered reports no problem, so it counted as a replica that serves.

**Failed attempt.** A replica was to count only once its shard had responded to this process. The nodes stayed ready: pending shards exchange registration messages,
and the directory takes any reply as proof that a shard serves. Routing depends on that rule, so it was left. The bug is open.

`cluster status` also says that such a shard's voters have elected no leader, and advises to wait. A model that read the manual against a running cluster saw that.

**Test.** `TestKnownBugNodesAreReadyDuringAnUnfinishedBootstrap`.
