# The replacement of a dead node filled the other disks

**Found by** a model that tested the core on small volumes.

**How it showed.** Four nodes had disks that were 84% full. 15 s after one was killed, each survivor fetched a fourth replica, and two exited with `ENOSPC`.

**Cause.** A snapshot download and its checkpoint ignored the space budget.

**Fix.** Each record chunk carries the size of the leader's files and rows. A replica accepts it only if the whole rest fits beside the node's other downloads: for a learner outside the reserve,
and for a voter above the last 2 MiB. The log's length would not do, because a compaction keeps the offsets. A learner that waits makes no progress, so its leader tries the next node.

**Cost.** A shard stays on two voters, and a drain waits, until some node has the space. The sizes are appended fields: under an earlier leader, a download runs until it reaches the limit.

**Test.** `TestLearnersFetchOnlyTheReplicasThatFit`, `TestVoterWaitsForTheSpaceOfItsSnapshot`.

A second model reviewed this on five real nodes. Each shard regained its third voter once a candidate had the space, and an emptied voter refilled a disk of its former size.
