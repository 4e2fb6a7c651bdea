# A raise with a reused id blocked the settlement

A model that reviewed the settlement found it with a fuzzer on real processes. `121a5fa5` has it too.

## Symptom

An order's pool was deleted, its id was used for a raise of another pool, and that pool was deleted too. The id's home lost all three writes, and the raise's origin survived.
`settle` failed with `line=0` and "the id was decided with other parameters or another outcome". Removing the id's lines did not help, so the site stayed frozen.

## Cause

The raise of a deleted pool is imported from its origin's report, apart from the file's calls. That import had no tombstones, so it met the inherited record of the erased order.

## Fix

The command asks the home for the pools of that record, and the import first saves the tombstones that the home lacks, as the other imports do.

Cost: one probe for each raise of a deleted pool whose id has a frozen home.

## Test

`TestSettlementReplacesAnErasedOrderByTheRaiseOfADeletedPool`. The case also passes on real processes. The fix has had no independent review.
