# A promoted spare ignored its surviving watermark

**Found by** a model that ran directed restores on real processes.

**Symptom.** In a site of eight initial nodes, a spare became a voter after the volume snapshots. Every node was restored, and all but the spare rebooted. 801 of 800 units were sold.

**Cause.** A [former replica's watermark](bug-restored-witness-unnoticed.md) was read only at the start, to extend a witness record. Only a site's first eight nodes get reports, so the spare's snapshot had no record.
Every test of the rule had at most five nodes, and the model had no former replicas.

**The same kind.** A voter on an old snapshot saves a record when it learns of its removal. That record hid the watermark of its later reports until the next start.

**Fix.** Every response to a poll includes both watermarks, whatever the disk holds. One function reads them, for the start too.
Using them only where there is no record would have left the second case.

**Cost.** After a vouch that lost grants, a former voter's watermark now halts the shard also if its directory was emptied. The runbook already says to reboot it.

**Not covered.** A poll asks the spares and eight initial nodes of the site. A further initial node becomes a voter only if six of those eight and every spare are unusable, and nobody asks for its watermark.
Asking every node would make one dead machine of 200 delay each restart by a second.

**Tests.** `TestWatermarkOfAPromotedSpareWithoutARecordHaltsRestoredVoters` and `TestRecordOfARemovedVoterHidesNoWitnessWatermark` fail without the fix.
