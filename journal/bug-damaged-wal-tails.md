# Damage to the last frame of two WALs loses a grant

**Found by** a model that compared the manual with [the cost of an earlier fix](bug-missing-files.md). **It is not fixed,** and no fix was tried.

**Symptom.** On three real nodes, one was down. The other two acknowledged a grant, and were killed at once and lost their watermarks. One bit of that grant's frame was flipped on each.
The shard resumed without a vouch, and the grant was `404`, in two runs of two. With one damaged disk it was kept.

**Cause.** A replicated node updates `wal.bounds` every 100 ms. Damage after those bounds that leaves no later frame header equals a torn write, which must be dropped.

**Option.** Updating the bounds before each acknowledgement would detect it, as with [`replicas = 1`](bug-single-replica-wal-tail.md). Every commit would then take two synced writes.
