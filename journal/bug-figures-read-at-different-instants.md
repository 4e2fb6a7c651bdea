# Sums of shards that were read at different instants

**Found by** models that read the code and the journal. Each was reproduced with scripted shards, not on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The audit of a correct, busy pool was complete and unbalanced, so the command exited with 6 | After four rounds a receiver could still be newer than its sender | An audit with a negative term is repeated twice. If the term stays and the figures change, it is incomplete. A broken equation, or an unchanged term, is unbalanced | `TestAuditOfACorrectBusyPoolIsNeverUnbalanced` |
| An audit's `held` exceeded `allocated` | A hold's home counts it until it learns that another shard has freed its units | `held` is at most `allocated` | `TestAuditNeverShowsMoreHeldThanAllocated` |
| An incomplete status showed `available: 0` although responding shards had free units | It was capped by `limit − allocated`, and a silent shard's `allocated` can be negative | `available` is the free units, and caps `allocated` instead | `TestIncompleteStatusShowsUnitsThatASilentShardHasFreed` |

**Cost.** Duplicated rights in a pool that is still selling show as incomplete until it is idle.
