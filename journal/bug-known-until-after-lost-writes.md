# `KNOWN UNTIL` could be later than a lost write

**Found by** a model that reproduced the recorded losses. A site sold after a rollback, and was recovered with `--force`. A settlement from the printed time resold an order. The runbook only said to ignore that time.
A model that read the code suspected the same of a clock that was ahead.

**Cause.** The time was the maximum of the inherited records' times. That assumes a log without a hole, and correct clocks on the lost machines.

**Fix.** The command passes a limit with the last step of the copy. The shard saves it in its first record, so it also holds for a repeat, and for a successor before the settlement.

- The time is unknown after `--force`, if the shard needed consent, or if most of its replicas' logs survive and no copy is longer. The last rule covers a halt, and a second run that omits `--force`.
- It is that of the last record, so a clock that has been corrected does not count.
- It is no later than the last moment at which the off-site copy was complete. The holder measures that on its monotonic clock, and the command converts it with its own wall clock.
- A backup saves that moment in its state file. For a copy whose holder has restarted the time is unknown, and so is any time in the future.

**Failed attempts.** The first version trusted the record's time after the holder's restart and for a backup, which was wrong with a clock that was 70 s ahead. It also made the time unknown for every halted shard,
which the runbook's test noticed.

**A surviving replica, or an earlier release's backup.** Both still gave the record's time, which was two minutes late in a test. A replica now remembers, on its monotonic clock, the arrival of the last append whose commit index it has applied,
or its own last commit as the leader. It reports that as a holder does. One rule remains: the time is unknown unless a surviving clock saw the log complete. So a survivor that has restarted since, and an earlier release's backup, need all calls.
A heartbeat would not do, since its commit index is limited to the follower's log.

**A shard without records** had no time, so one idle shard made the operator export every call. A model that checked the runbook noticed it. Such a shard now reports the last moment at which its copy was complete:
`TestKnownUntilOfAShardWithoutRecordsPrecedesItsLostWrites`.

**Not covered.** A rollback that nothing revealed before the disks were destroyed.

**Leaders of the previous release.** A model that tested the operator's commands saw a time in a repeat of `recover --force`, and in `settle`. Such a leader drops the limit, and only the first run applied it.
The time is now unknown for every incarnation that has no start time, which that release does not save either (`TestKnownUntilIsUnknownIfAnEarlierReleaseStartedTheIncarnation`).

**Cost.** A recovery asks for all calls if the shard has stalled on intact disks, or the holder has restarted since the loss. Two messages, the first record and a backup's state file have more fields, which an earlier build ignores.

**Tests.** `TestKnownUntilIsUnknownAfterAForcedRecovery`, `TestKnownUntilIsUnknownIfTheRecoveryNeededConsent`, `TestKnownUntilPrecedesLostWritesAlthoughAClockWasAhead`,
`TestKnownUntilOfABackupPrecedesLostWritesAlthoughAClockWasAhead`, `TestKnownUntilOfAReplicaPrecedesLostWritesAlthoughAClockWasAhead` and `TestKnownUntilOfABackupWithoutATimeIsUnknown`.

A second model reviewed the fix, and saw its tests fail without the fixes. Real restores of backups by `121a5fa5` report the time as unknown.
