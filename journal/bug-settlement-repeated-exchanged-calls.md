# A settlement applied the calls of an exchanged order again

A model that tested the recovery commands on real processes found it.

## Symptom

After the former pool's deletion, a true release was refused, and an amendment was added twice.

## Cause

Their results had ended with that pool: see [that bug](bug-results-lost-after-exchange.md).

## Fix

Beyond that fix, the import skips a call on deleted pools that precedes an inherited amendment, since cluster version 8 lets a compaction drop its result. It also continues a record that a lost exchange has kept alive.

## Test

`TestImportSkipsCompactedCallsBeforeAnExchange`, `TestSettlementReproducesRandomOrders`.
