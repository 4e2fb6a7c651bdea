# The repair of a record log needed an offset that was not logged

**Found by** a model that followed the runbook on real processes.

**Symptom.** The first block of a record log was damaged. The runbook's repair starts from the `fileOffset` of the error, which said only `no valid ESRS header`, so the shard stayed halted.
The runbook's copy of the tail file also failed for a directory of format 1, which has none.

**Cause.** Only damage to a record named its offset. A short file and a missing tail file had other words for it.

**Fix.** All of them name `fileOffset`. The runbook says what to do without an intact tail file.

**Test.** `TestCorruptionErrorNamesTheBlockToRepair` repairs each kind from its error. Three of its four cases failed before.
The two runs on real processes that had stayed halted now pass; one of them restored a first block.
