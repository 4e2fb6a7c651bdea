# The feed did not report the lost orders of a deleted pool

The promise check found it, and it was documented. A model that reviewed the rewritten settlement fixed it.

## Symptom

After a settlement, a consumer got neither the events of a deleted pool's lost orders nor `purged`.

## Cause

A settlement skips those orders, and `purged` appeared only after the pool's retention had ended.

## Fix

For each deleted pool of an acknowledged line, the id's home saves a `purged` event that every consumer gets, unless it has inherited that pool's purge.
Doing so for every tombstone would need no file, but would report each old pool that the shard has never used.

Cost: one record per pool and shard. The event also appears if the shard has inherited the file's orders but not the deletion. A leader of the previous release shows it only after the retention.
Orders that the file lacks cause none.

## Test

`TestSettlementReportsTheLostOrdersOfADeletedPoolAsPurged`.
