# Off-site copies grew in the disk reserve

**Found by** a model that tested the core on small volumes.

**How it showed.** A site with 12 MiB free got no request, while another granted 15 ids per second. After 7 minutes, its three nodes exited with `ENOSPC`.

**Cause.** A copy checked the space only after a checkpoint, which follows 4 MiB of journal. The rest was [the write-ahead log](bug-wal-fills-disk-reserve.md).

**Fix.** A copy checks before each journal frame. One that was opened without space takes no update until a checkpoint finds some.

**Failed attempt.** The first check alone did not stop the growth: after each backoff, the reopened copy stored a chunk before its checkpoint failed.

**Cost.** One `statfs` per journal frame, off the event loop. Its latency was not measured.

**Test.** `TestCopyJournalsDoNotGrowInTheDiskReserve`.
