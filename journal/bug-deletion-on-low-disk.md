# A deletion on nearly full disks stopped every voter

**Found by** a model that tested storage.

**How it showed.** With 45 MB of open holds and 32 MiB free, deleting an old pool stopped all three voters, and again after each restart.

**Cause.** A compaction starts with a checkpoint, which writes a second copy of the rows. It had no space check, its `ENOSPC` was fatal, and its temporary file stayed.

**Fix.** A checkpoint of the current state starts only if it fits, checks the space before each write, and is repeated later after `ENOSPC`. The previous file and the WAL hold the same state.
An atomic file removes its temporary file after `ENOSPC`.

**Cost.** The deleted pool's space stays in use until the checkpoint fits.

**Test.** `TestDeletionWaitsForTheSpaceOfItsCheckpoint`, `TestENOSPCAtEachWriteOfACheckpointStopsNoNode`.
