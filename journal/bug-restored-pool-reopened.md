# A closed pool sold after a restore

A model that reviewed the recorded losses reproduced it on real processes.

## Symptom

Every site was restored from a backup that preceded the close.

## Cause

The file had no line for a close.

## Fix

It takes opens, closes, schedules and placements. Those that no shard has are stamped in the order of the lines, before any surplus is freed. The first version stamped them above every known call, and a model that tested it showed a lost open undoing a close since the recovery.

A close that is in neither the backup nor the file leaves no trace. Restoring every pool closed would stop the sales of all others until a person opens them, so that loss remains.

## Test

`TestSettlementRestoresTheSaleCallsThatEverySiteHasLost`, `TestLostOpenPrecedesACloseSinceTheRecovery`.
