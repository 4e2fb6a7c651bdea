# Superseded schedules and placements were reported as set

Found by a model that tested the operator's commands on real processes.

## Symptom

`pool schedule` and `pool place` with a reused id counted every pool, although a later call was in force.

## Cause

Both discarded the replay flag.

## Fix

They read each replayed pool back, count only those that have the values, and report the others on standard error. Cost: a replay takes 1 s longer.

## Test

`TestCommandsRespectAndReportLaterCalls`. One step of `TestScheduleByNamePrefixAndImport` had expected the false count.
