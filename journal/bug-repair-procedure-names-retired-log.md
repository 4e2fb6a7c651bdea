# The repair of damaged disks named the wrong files after a recovery

**Found by** a model that followed the runbook on real processes.

**Symptom.** On a shard that had once been recovered, the procedure repaired nothing, and the runbook then advised an irreversible recovery.

**Cause.** It copied `shard-0.records*`, which is the retired log there. The live one has the incarnation in its name.

**Fix.** The runbook names both forms. The product was right: with the live files the finder's shard resumed with all 150,000 grants. There is no test of the text.
