# The Go example refunded a confirmed order after a recovery

Found by a model that tested the clients on real processes.

## Symptom

Started before the settlement, it refunded and ended an order whose seats stayed confirmed.

## Cause

It took the replay's state `unknown` for an ended hold.

## Fix

The order stays in `paying`, and the run fails with the advice to repeat it after the settlement.

## Test

`TestChargeMatchesTheGrant`.
