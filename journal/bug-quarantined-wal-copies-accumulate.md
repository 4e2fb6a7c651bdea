# Each failed start quarantined the WAL again

**Found by** a model that read the storage code. It was reproduced only in a unit test.

**How it showed.** Every start that found a damaged checkpoint and then failed, as on a full disk, left another copy of each WAL segment.

**Cause.** `CopyToQuarantine` always chose a new name.

**Fix.** It writes nothing if a quarantined copy with the same content exists.

**Cost.** A start with damage reads the earlier copies.

**Test.** `TestRepeatedStartsQuarantineEachSegmentOnce`.
