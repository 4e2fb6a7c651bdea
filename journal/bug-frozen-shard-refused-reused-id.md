# A frozen shard saved a conflict for a reused id

A model that tested the recovery commands on real processes found it.

## Symptom

Between a restore and its settlement, the retry of an acknowledged grant got a saved `422`.

## Cause

The freeze admitted any grant request whose id had a record, although a lost deletion can have freed the id.

## Fix

It admits only a request that matches the record. Others get `503 recovering`. A frozen shard still replays the earlier use's confirm, so the settlement applies such a line to the last use.

## Test

`TestFrozenShardDefersAnIDThatALostDeletionMayHaveFreed`.
