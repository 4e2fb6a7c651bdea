# A settlement released an expired cart

A model that tested the recovery commands on real processes found it.

## Symptom

A line with `released: 0` for one item made the cart read `released`.

## Cause

The expiry was inferred only from a release of the whole grant.

## Fix

It is inferred from an item's too.

## Test

`TestReleaseOfNoUnitsLeavesAnExpiredCartExpired`.
