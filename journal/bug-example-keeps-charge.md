# The Go example kept the charge of a swept order

Found by a model that tested the clients on real processes.

## Symptom

A second process swept an order between its extension and its charge. The buyer paid for no seats, and every later start failed.

## Cause

The confirm of a cancelled hold gets `cancelled`, which caused no refund. The sweeper could also overwrite the state of a payment that then crashed.

## Fix

`cancelled` causes a refund, and so does a charge on an ended order.

## Test

`TestChargeMatchesTheGrant`.
