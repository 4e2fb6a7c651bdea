# A halt after a false vouch outlasts the diverged disk

**Found by** a model that tested recovery in the package's simulated site. **It is not fixed.** No response is wrong beyond what the vouch accepted.

**Symptom.** An operator vouches while the only voter with the last grants is down, and the shard sells on. If that voter returns beside a leader, it stops as `diverged`, and an empty directory repairs it.
If it returns while there is no leader, as when all voters restart, the shard halts. Emptying it does not end the halt.

**Cause.** Its response to the poll proves that another history has decided requests. The other two halt, and sync that evidence, as rule 13 of [the specification](../spec/recovery.md) requires.

| The halt should end | It must last |
| --- | --- |
| The operator reconciles the lost grants, and empties the diverged node | That node's disk fails or is unmounted, and the lost grants' units are still on sale |

Every node sees the same in both.

| Rejected | Why |
| --- | --- |
| Dropping evidence whose source is empty | That is the second execution |
| A durable `diverged` state that answers no poll | It misses a voter that first returns with the restart. It would also silence the first latest directory that returns after an undetected restore |
| A command that overrides a halt | It is a new procedure, and must erase the evidence at every voter and witness |

The runbook said to empty a doubtful voter before it starts. A model that reviewed the procedure on real processes found that the voter's watermark survives that, and halts even a serving shard.
Since [witness records have watermarks](bug-restored-witness-unnoticed.md), an emptied witness does the same to a shard without a leader. That is kept, because the same evidence stops an oversell.
The runbook now also says to reboot both, which avoided the halt in the review's runs.

**Tests.** `TestKnownBugHaltAfterAFalseVouchOutlastsTheDivergedDisk`, `TestKnownBugEmptiedWitnessHaltsAShardAfterAFalseVouch` and
`TestKnownBugEmptiedVoterHaltsAServingShardAfterAFalseVouch` are expected to fail. `TestEmptiedAndRebootedVoterHaltsNoShardAfterAFalseVouch` checks the runbook's advice.
