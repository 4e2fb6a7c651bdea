# A settlement took an amendment's `sold_out` for proof of a grant

A model that reviewed the settlement found it with a fuzzer on real processes.

## Symptom

A grant was sold out, and its response was lost. An amendment of that id then got `409 sold_out`. `settle` imported the grant as granted, so it created an order that had never existed, or refused the true file with a negative surplus.

## Cause

Each `sold_out` of an amendment counted as that of an addition, which needs a granted order. An amendment also gets the refusal of its grant.

## Fix

Only a `sold_out` that names a pool proves the grant. One without a pool proves neither outcome, because an application can have saved only the code.

Cost: the id stays unused, so a repeat of the unanswered grant is decided anew, as after a confirm's `sold_out`.

## Test

`TestSoldOutAmendmentProvesAGrantOnlyIfItNamesAPool`. The fuzzer's cases were run again on real processes.

## Review

A second model compared it with the previous build on real processes, with 7,700 random orders, also with parent pools and two sites. No granted order became wrong.
The stated cost appeared in 25 files that had been refused: the sold-out id was unused afterwards.
