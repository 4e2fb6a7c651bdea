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

## A loss, and a simpler fix

Another model then interrupted a settlement between two import requests on real processes, and repeated it after `event_retention`. The first request had saved the pool's tombstone, and the compaction dropped the inherited records of all its ids.
The repeat saw no earlier use of the remaining ids, and applied the deleted orders' releases to the later orders with those ids: 1,653 of 2,500 confirmed orders lost a unit.

A frozen shard now frees no pool, so every run finds the same records. That replaces the exception above. A pool that a leader of `121a5fa5` has freed since the recovery counts as compacted, which makes such a line ambiguous.

Cost: a recovered shard keeps the space of deleted pools until its settlement.

Test: `TestRepeatedSettlementKeepsAnErasedReleaseFromAReusedID`.

The finder then read this fix, and on real processes interrupted the settlement after each request from the eighth on. All 2,500 orders kept their units, and the first case still settled.

A model reran that loss on real processes, and found all 7,500 units. It also filled the disks of frozen shards, which had a deleted pool, to 8 MiB. `settle` named the cause, and succeeded once the retired files were deleted. The pool was freed after the activation.
