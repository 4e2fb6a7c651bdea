# The simulator's oracles excused stalls that were not necessary

**Found by** two models that reviewed changes to the oracles. No oracle permitted a loss.

**Symptom.** A run could pass with a stalled shard after a reverted move, beside a restored witness that had a record, or after drains beside an idle leader.

**Cause.** The oracles counted those witnesses as outdated, or as having no record.

**Fix.** They require progress in all three cases.

**Tests.** `TestRevertedMoveOfWitnessesPermitsNoStall`, `TestRestoredWitnessWithARecordPermitsNoStall` and `TestDrainsBesideAnIdleLeaderPermitNoStall`.
