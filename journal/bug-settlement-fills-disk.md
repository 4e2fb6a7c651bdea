# A settlement on low disks stopped the voters

**Found by** a model that reviewed the disk reserve.

**How it showed.** Importing 40,000 grants with 12 MiB free stopped two of three voters. After the disks had grown, a repeat completed and nothing was lost.

**Cause.** Imports did not check the shard's space level.

**Fix.** At the last level a shard refuses an import, and `cluster settle` reports the cause. Lower levels admit it, like any completion.

**Test.** `TestImportWaitsAtTheHighestSpaceLevel`.
