# A settlement expired the wrong hold

A model that tested the recovery commands on real processes found it.

## Symptom

From a file without responses, live holds expired, and the expired holds whose units they had taken returned.

## Cause

A deficit was covered in the order of guessed expiries, which depended on when each shard ran its dry run.

## Fix

The command follows the lines, and expires earlier holds where the pool runs out. Among earlier holds with different TTLs, the shortest is still a guess.

## Test

`TestHoldsWithUnknownExpiriesExpireInTheOrderOfTheirLines`.
