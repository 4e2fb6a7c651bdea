# A deletion on nearly full disks stopped every voter

**Found by** a model that tested storage.

**How it showed.** With 45 MB of open holds and 32 MiB free, deleting an old pool stopped all three voters, and again after each restart.

**Cause.** A compaction starts with a checkpoint, which writes a second copy of the rows. It had no space check, its `ENOSPC` was fatal, and its temporary file stayed.

**Fix.** A checkpoint of the current state starts only if it fits, checks the space before each write, and is repeated later after `ENOSPC`. The previous file and the WAL hold the same state.
An atomic file removes its temporary file after `ENOSPC`.

**The same symptom by another route.** Deleting the pool that had the holds still stopped two voters, because the removal of their rows filled the WAL. It now waits while the shard refuses grants.

**Cost.** The deleted pool's space stays in use until the checkpoint fits, which may need a larger disk.

**Test.** `TestDeletionWaitsForTheSpaceOfItsCheckpoint`, `TestENOSPCAtEachWriteOfACheckpointStopsNoNode`, `TestSweepsAndExpiriesWaitForSpace`.

The original reproduction makes 30 new grants on that disk, and the [larger reserve](bug-grants-use-reserve-of-holds.md) now refuses most of them with `503 overloaded`. A model repeated it with 30 confirms instead:
all succeeded and no node exited, whereas on `121a5fa5` all three voters exited.

**Still open.** Without room for a checkpoint, a deletion frees nothing (`TestKnownBugDeletionFreesNothingWithoutSpaceForACheckpoint`). Client calls now always [leave that room](bug-grants-use-reserve-of-holds.md),
but other programs' files can take it. A compaction without a checkpoint was not attempted: a restart from the previous one could need the dropped records.
