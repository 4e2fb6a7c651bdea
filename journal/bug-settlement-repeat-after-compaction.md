# The repeat of an interrupted settlement refused its own file

`TestSettlementReproducesRandomOrdersWithRetries` found it at seed 885, and a model traced it.

## Symptom

A settlement was interrupted after it had applied a lost deletion. Its repeat failed with "neither the shard nor the file has the grant" for a call on an order of that pool, whose grant preceded the file.

## Cause

The first run had attributed the line by the inherited record. A compaction dropped that record once `event_retention` had passed. The command tolerated a missing record only after an inherited purge.

## Fix

A shard also reports a compacted purge from after the recovery. It excuses a missing grant in the same way, and makes no line ambiguous that the first run had accepted.

Cost: such a repeat no longer names a call without a pool whose grant is missing. The first run has done that, unless the file has changed since.

## Test

`TestSettlementIsRepeatableAfterTheCompactionOfItsOwnDeletion`.

## Review

A model read the fix and found no fault. It did not run an interrupted settlement on real processes.
