# `KNOWN UNTIL` could be later than a lost write

**Found by** a model that reproduced the recorded losses. A site sold after a rollback, and was recovered with `--force`. A settlement from the printed time resold an order. The runbook only said to ignore that time.
A model that read the code suspected the same of a clock that was ahead.

**Cause.** The time was the maximum of the inherited records' times. That assumes a log without a hole, and correct clocks on the lost machines.

**Fix.** The command passes a limit with the last step of the copy. The shard saves it in its first record, so it also holds for a repeat, and for a successor before the settlement.

- The time is unknown after `--force`, if the shard needed consent, or if most of its replicas' logs survive. The last rule covers a halt, and a second run that omits `--force`.
- It is that of the last record, so a clock that has been corrected does not count.
- It is no later than the last moment at which the off-site copy was complete. The holder measures that on its monotonic clock, and the command converts it with its own wall clock.
- Without such a holder, a time in the future is unknown.

**Not covered.** Without a holder that has kept running, as in a restore from a backup, a clock that was ahead by less than the time until the recovery is not noticed:
`TestKnownBugKnownUntilTrustsAFastClockAfterTheHolderRestarts`. Saving the time of each complete update in the copy and the backup would end that, and was not tried. Nor is a rollback that nothing revealed before the
disks were destroyed. A leader of an earlier build does not save the limit, so only the first run applies it.

**Cost.** A recovery of a stalled or halted shard with intact disks asks for all calls. Two messages and the first record have more fields, which an earlier build ignores.

**Tests.** `TestKnownUntilIsUnknownAfterAForcedRecovery`, `TestKnownUntilIsUnknownIfTheRecoveryNeededConsent` and `TestKnownUntilPrecedesLostWritesAlthoughAClockWasAhead`.
