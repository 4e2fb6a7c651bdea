# A witness that knew its disk to be old confirmed restored voters

**Found by** a model that reviewed [outdated records](bug-outdated-witness-records.md), and one that tested operator procedures, both on real processes.

**Symptom.** Voters started on snapshots. Their witnesses logged that their own directories were copies, or behind their watermarks, and still confirmed them. Grants were lost and sold again.

**Cause.** Those findings marked only the node's replicas.

**Fix.** A copy's records are outdated. `origin` and `canary` keep showing the copy until that is synced. A disk that is marked as old does the same with its records of other sites.

**Failed attempt.** Including an old disk's records of its own site made 31 of 587 fault sequences stall. In the remedy for a halt, the last node's empty directory can catch up with most shards.
Its latest directory is then behind its watermark, yet has the only record of the remaining shard. Inside a site, a halt already holds the other shards back.

**Cost.** If most of a shard's witnesses are copied or restored while it is down, it needs a vouch, even if the copies are current.

**Not covered.** A node that loses power between marking an old disk and its next sync of the WAL.

**Tests.** `TestCopiedWitnessConfirmsNoRestoredVolumes` and `TestWitnessesBehindTheirWatermarksConfirmNothing` fail without the fix.
