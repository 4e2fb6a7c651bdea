# The early checkpoint of a low disk stopped every voter

**Found by** a model that reviewed the disk reserve.

**How it showed.** The free space of three idle nodes fell to 3 MiB. They filled it at once, and exited at the next deletion. `121a5fa5` took the deletion.

**Cause.** Low space makes a checkpoint round due. The round first allocates a WAL segment of 8 MiB, and the space check counted only the rows.

**Fix.** A round starts only if that segment and each checkpoint fit.

**Not covered.** Confirms during the allocation can still take the checkpoint's space. The shard then refuses writes until the disks grow.

**Test.** `TestCheckpointRoundWaitsForTheSpaceOfItsSegment`.
