# An emptied `windows` cell succeeded, and the pool stayed closed

Found by a model that tested the operator's commands on real processes.

## Symptom

The second import exited with 0, and grants got `423`.

## Cause

The check of an emptied `opens_at` read a member that a status omits under a schedule.

## Fix

A row without an opening is refused while a schedule keeps its pool closed. Cost: that also holds if `pool schedule` set it.

## Test

`TestCommandsRespectAndReportLaterCalls`.
