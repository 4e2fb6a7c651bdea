# Sums of shards that were read at different instants

**Found by** models that read the code and the journal. Each was reproduced with scripted shards, not on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The audit of a correct, busy pool was complete and unbalanced, so the command exited with 6 | After four rounds a receiver could still be newer than its sender | An audit with a negative term is repeated twice. If the term stays and the figures change, it is incomplete. A broken equation, or an unchanged term, is unbalanced | `TestAuditOfACorrectBusyPoolIsNeverUnbalanced` |
| An audit's `held` exceeded `allocated` | A hold's home counts it until it learns that another shard has freed its units | `held` is at most `allocated` | `TestAuditNeverShowsMoreHeldThanAllocated` |
| An incomplete status showed `available: 0` although responding shards had free units | It was capped by `limit − allocated`, and a silent shard's `allocated` can be negative | `available` is the free units, and caps `allocated` instead | `TestIncompleteStatusShowsUnitsThatASilentShardHasFreed` |

**Cost.** Duplicated rights in a pool that is still selling show as incomplete until it is idle.

## Still open

Neither fix below was built. Both bugs affect only what a status displays.

**An incomplete status can count a decrease twice** (`TestKnownBugIncompleteStatusCountsADecreaseTwice`). A shard burns 10 units, learns from a third shard of a limit that is 10 lower, and loses
the origin. Either that limit includes its burn, or another decrease of 10: the responding shards hold the same state in both executions. Ignoring a third shard's limit, as
`KnownLimit.Merge` does across shards, only trades the double count for an omission. An exact figure needs every shard's burn total in each version, which every pool row and transfer would carry.

**A status never shows `allocated` above `limit`** (`TestKnownBugStatusHidesAnOversell`). Whenever a sold-out pool resells a unit at another shard, a cached sum can count it twice, and that looks exactly like
an oversell. Showing the sum would report false oversells, and marking it incomplete would do so for ordinary resales. Only an audit can tell, and one per such read would load every shard during a
sell-out. The audit shows the true `allocated`.
