# An idle shard with holds filled its disks

**Found by** a model that reviewed the disk reserve.

**How it showed.** With 24,000 holds, 700 KiB free and no request, a node exited within a minute.

**Cause.** A shard with holds saves its clock every second, also while it refuses every change. No hold expires then, and the checkpoint that frees the WAL did not fit.

**Fix.** At the last space level, a shard saves its clock as if it had no holds.

**Cost.** If all its replicas stop, the shard's time omits the period at that level, so holds expire later by as much.

**Test.** `TestIdleShardWritesNothingAtTheHighestSpaceLevel`.
