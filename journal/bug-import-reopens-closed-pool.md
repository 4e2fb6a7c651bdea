# A repeated import reopened a closed pool

Found by a model that tested the operator's commands on real processes.

## Symptom

After `pool close` or a postponement by `pool schedule`, the unchanged file put the pool on sale again, and the output showed no change.

## Cause

The import sent every row's windows under a new id.

## Fix

The id is derived from the windows, so an unchanged row is a replay. The import reads replayed pools back, and fails if a later call is in force. It refuses a closed pool before it creates anything, because an earlier build's ids were random and give no replay.

Rejected: refusing every difference between a row and its pool, since editing the file is how a tour is rescheduled.

Cost: a file that returns to earlier windows needs `--override-schedules`. A repeat waits 1 s, and reads each pool that has windows.

**Still open:** the first repeat on a pool that an earlier build imported replaces a later `pool schedule` or `pool open`. It reports the count.

## Test

`TestCommandsRespectAndReportLaterCalls`.
