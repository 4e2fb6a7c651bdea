# Unverified stored bytes accused an intact replica

**Found by** models that tested storage on real processes.

**Symptom.** A block of the leader's record log was zeroed where a follower's log ended. The intact follower stopped as `diverged`, the
advice was to wipe it, and the shard stalled. Separately, a follower accepted another shard's record log, and halted at the next failover.

**Cause.** `GetChecksum` returned four bytes from the disk unverified, to the snapshot transfer and to the comparison of histories. The
start never compared the log with the checksum in its checkpoint.

**Fix.** The store keeps a record boundary and its checksum in memory for every 16 KiB. `GetChecksum` verifies the chain from there, and
returns `ErrCorrupt`, so the damaged node reopens and rebuilds. The start compares the checkpoint's checksum before it changes the file.

Checking only the record after the offset was rejected. A peer of another history can name an offset inside a record, which would then look
like local damage.

**Cost.** 16 bytes of memory per 16 KiB of log, and a read of about 16 KiB instead of 4 bytes for each comparison.

**Tests.** `TestChecksumIsCorrectOrReportsDamage`, `TestDamagedLeaderDoesNotStopAnIntactFollower` and
`TestIntactRecordLogOfAnotherHistoryIsDamage`.
