# Two limits of the file formats stopped nodes

**Found by** a model that listed the documented limits. Neither was reached on real processes.

**How it would show.** At 4 GiB of rows in a shard, or 1 TiB of records in its life, every voter stops with an error.

**Cause.** Nothing refused pools or new ids before those limits.

**Fix.** A shard refuses new pools and holds from 2 GiB of rows, and new grants in the last 16 GiB of its record log.

**Cost.** Half of the row limit is unused. A shard at the end of its record log never sells again.

**Still open.** An index entry has 40 bits for an offset. A wider one costs memory for every id, and a shard cannot restart its offsets, which its replicas, copies and backups compare.
That takes about 10 billion changes in one shard, so it was not attempted (`TestKnownBugShardAtTheEndOfItsRecordOffsetsRefusesGrants`).

**Test.** `TestFormatLimitsRaiseTheSpaceLevel`, which sets the sizes, and `TestEachSpaceLevelRefusesOnlyItsWrites`.
