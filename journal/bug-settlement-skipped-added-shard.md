# A settlement skipped the orders of a shard that was added again

A model that tested the recovery commands on real processes found it.

## Symptom

After a restore with the backup's configuration, the operator added a later shard again. The settlement skipped its orders, and 20 of 10 units were sold.

## Cause

The command assumed that a shard which is not frozen has all that it acknowledged, and checked that only for ids that name a new incarnation.

## Fix

It checks every acknowledged grant and decrease at its home, and asks for a forced recovery if one is missing. Cost: a dry run of those lines at the serving shards.

## Test

`TestSettlementRefusesAGrantThatAnUnfrozenShardLacks`.
