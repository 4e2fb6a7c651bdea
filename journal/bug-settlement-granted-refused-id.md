# A settlement granted an id whose response said `sold_out`

A model that tested the recovery commands on real processes found it.

## Symptom

A line with the body of a read, whose `outcome` was `sold_out` or `cancelled`, became a grant.

## Cause

The parser took any `outcome` for a success.

## Fix

It reads the value, and refuses an unknown one.

## Test

`TestRecordedReadKeepsItsRefusal`.
