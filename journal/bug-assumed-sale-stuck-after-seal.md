# An interrupted `--assume-sold` could not be completed after another recovery

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** The command was interrupted after its seal, and a second site was recovered. Every repeat failed, and both sites stayed frozen.

**Cause.** The operator's grants were spread over all frozen shards, and a sealed one takes no more units.

**Fix.** They go to the unsealed shards.

**Test.** `TestAssumedSaleIsCompletedAfterItsSealAndAnotherRecovery`.
