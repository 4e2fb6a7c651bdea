# A settlement confused the uses of an id

A model that tested the recovery commands on real processes found it.

## Symptom

An id can be granted again after its pools' deletion. From a true file, an old release or cancel was applied to the new order (24 of 12 units sold), and an unanswered redelivery of the old grant dropped it (14 of 10). After a restore the new grant was refused as a conflict, and so was a release of a deleted pool's order whose grant preceded the file.

## Cause

The command erased an id's lines at any grant line on deleted pools, and otherwise sorted all lines behind the live grant. It sent the file's deletions after the imports.

## Fix

It probes each home for the id's last record, assigns each line to one use, and names a line that stays ambiguous. An import first saves the tombstones of the record that it replaces. [Reserved ids and order states](settlement-from-states.md) have since replaced all of this.

The first version looked only for the last grant and the last deleted use. The property test refuted that with redelivered grants, unanswered grants after exchanges, and children of live parents, so the lines are now followed in order. It also found a repeat that judged a line differently, because the first run had replaced the evidence. The import now saves the replaced record's pools. The promise check then had two true files refused: a release whose response had overtaken that of its grant, and a confirm of a compacted order. A model that tested the fix found that an empty release, or the cancel of a refused id, kept its use alive through the pool's parent.

Cost: one more pass over the ids if any pool is deleted, and the recovered sites' nodes must run the command's release.

## Test

`TestSettlementReproducesRandomOrders`, `TestSettlementKeepsAnOldReleaseFromAReusedID`, `TestCallsWithoutUnitsKeepNoUseOfAnIDAlive`.
