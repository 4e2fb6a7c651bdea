# The status was healthy while a shard refused confirms

**Found by** a model that reviewed the disk reserve.

**Symptom.** With 6 MiB free on every voter, confirms got `503`, and `cluster status` exited with 0.

**Cause.** A node's report lacked the space level.

**Fix.** A leader reports it, and each level that refuses a write is a finding. The shard's state is unchanged, because it still serves reads and deletions.

**Cost.** One appended field in a report. A node of the previous release neither sends nor shows it.

**Test.** `TestStatusReportsAShardThatRefusesWritesForLackOfSpace`.
