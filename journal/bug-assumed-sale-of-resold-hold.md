# `--assume-sold` confirmed a hold that had been resold

A model that tested the recovery commands on real processes found it.

## Symptom

A hold expired and was resold in the lost commits. After the settlement its confirm succeeded: 8 of 4 units.

## Cause

Every inherited hold was confirmed, also an overdue one.

## Fix

A hold that is overdue, or whose expiry is unknown, expires. Its units join the operator's grant, which is now committed last. Cost: a hold whose lost confirm is in no file reads `expired`, although its units stay off sale.

## Test

`TestAssumedSaleConfirmsNoOverdueHold`.
