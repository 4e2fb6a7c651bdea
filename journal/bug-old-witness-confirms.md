# A witness that knew its disk to be old confirmed restored voters

**Found by** a model that reviewed [outdated records](bug-outdated-witness-records.md), and one that tested operator procedures, both on real processes.

**Symptom.** Voters started on snapshots. Their witnesses logged that their own directories were copies, or behind their watermarks, and still confirmed them. Grants were lost and sold again.

**Cause.** Those findings marked only the node's replicas.

**Fix.** A copy's records are outdated. `origin` and `canary` keep showing the copy until that is synced. Each start behind a watermark does the same with the records of other sites.
Those of its own site confirm nothing while one of its replicas is old and finds no voter with what it lacks.

**Failed attempt.** Including an old disk's records of its own site made 31 of 587 fault sequences stall. In the remedy for a halt, the last node's empty directory can catch up with most shards.
Its latest directory is then behind its watermark, yet has the only record of the remaining shard.
Exempting them altogether lost a grant in a site of six nodes, as a model that reviewed the fix showed. Outdating records at a halt stalled the other site after a remedy, because a lagging disk halts too.

**Cost.** If most of a shard's witnesses are copied or restored while it is down, it needs a vouch, even if the copies are current.
The simulator's oracle permits that stall only after a rollback without a reboot, until the node's next contact with the shard.

In the remedy for a halt of four or more nodes, two empty directories can catch up. The latest ones are then behind their watermarks, exactly like backups from before a reboot,
which would lack later records. Another site that has been stopped throughout then needs a vouch. It resumed by itself before this fix; the oversell was worse.
Since records have [their own watermarks](bug-restored-witness-unnoticed.md), that takes a reboot. `TestKnownBugRemedyForAHaltLeavesAnotherSiteStalled` is expected to fail.

**Not covered** until [a later fix](bug-halted-witness-confirms.md): a halted node, and one that loses power between marking an old disk and its next sync of the WAL.

**Tests.** `TestCopiedWitnessConfirmsNoRestoredVolumes`, `TestHaltedNodesConfirmNoOtherShardOfTheirSite` and `TestWitnessesBehindTheirWatermarksConfirmNothing` fail without the fix.
