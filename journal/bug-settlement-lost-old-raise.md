# A recovery from a log of format 5 lost its raises

A model that tested the recovery commands on real processes found it.

## Symptom

The limit was the created one, and a repeat of the raise was a replay without effect.

## Cause

Such a log has the raise's decision, but only a row had its units. The import took the decision for proof that the limit included them.

## Fix

Where the settlement has had to import the creation, it mints the file's raise again, which replaces the old decision. A raise that the file lacks stays lost.

## Test

`TestImportCountsAHeaderlessMintOnce`.
