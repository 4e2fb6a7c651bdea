# A settlement refused a confirm that a rollback had lost

A model that tested the recovery commands on real processes found it.

## Symptom

The restored shard expired the hold, and the true file was refused.

## Cause

The import took the other history's expiry for a contradiction.

## Fix

A lost call that found the hold restores it. The record does not keep the expired units, so they follow from the first such response, or else from the quantities less the file's removals.

## Test

`TestSettlementRestoresAHoldThatExpiredOnlyAfterARollback`.
