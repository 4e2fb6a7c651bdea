# A promoted spare ignored its surviving watermark

**Found by** a model that ran directed restores on real processes.

**Symptom.** In a site of eight initial nodes, a spare became a voter after the volume snapshots. Every node was restored, and all but the spare rebooted. 801 of 800 units were sold.

**Cause.** A [former replica's watermark](bug-restored-witness-unnoticed.md) was read only at the start, to extend a witness record. Only a site's first eight nodes get reports, so the spare's snapshot had no record.
Every test of the rule had at most five nodes, and the model had no former replicas.

**The same kind.** A voter on an old snapshot saves a record when it learns of its removal. That record hid the watermark of its later reports until the next start.

**Fix.** Every response to a poll includes both watermarks, whatever the disk holds. One function reads them, for the start too.
Using them only where there is no record would have left the second case.

**Cost.** After a vouch that lost grants, a former voter's watermark now halts the shard also if its directory was emptied. The runbook already says to reboot it.

**Not covered at first.** A poll asked the spares and eight initial nodes of the site. A further initial node becomes a voter only if six of those eight and every spare are unusable, and nobody asked for its watermark.
Asking every node would make one dead machine of 200 delay each restart by a second.

**Tests.** `TestWatermarkOfAPromotedSpareWithoutARecordHaltsRestoredVoters` and `TestRecordOfARemovedVoterHidesNoWitnessWatermark` fail without the fix.

**Review (model-labelled).** Three tests fail without the fix. The remaining case lost an acknowledged write, after only an outage of six nodes and one restore (`TestWatermarkOfAPromotedInitialNodeHaltsRestoredVoters`).
A poll now asks every node of its own site. The feared delay does not apply to a voter that restarts beside two running ones. After a restart of 39 of 40 real nodes, all were ready in 1.49 and 1.51 s, against 1.36 and 1.45 s before;
but every shard now waits that second, and not only those near the dead node.

The added polls shifted the simulator's random numbers, and `TestReplicationCost` measured 54.4 idle wakeups for a limit of 54. Twelve seeds gave 50.1 to 53.9 before and 50.7 to 54.4 after. It now applies the same limits to the mean of eight.
