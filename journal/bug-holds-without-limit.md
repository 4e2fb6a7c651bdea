# Nothing refused holds

**Found by** a model that tested overload.

**Symptom.** 9 million open holds took 10 GB. At 4 GiB of rows a checkpoint would stop every replica of the shard.

**Cause.** Each hold is a row in memory, and no limit applied to them.

**Fix.** A shard with 2,000,000 open holds, including those whose expiry waits, gives a new one `503 overloaded`. Replays, permanent grants, confirms and releases continue. With the
longest ids those rows fill an eighth of the checkpoint's limit. A limit from the machine's free memory was rejected: the leader decides, but its followers hold the same rows.

A model that reviewed this showed that one pool then excluded every other, even after its deletion, because a deleted pool's rows stayed until they were due. Pools with under 65,536 units
held at the shard now have 500,000 more holds, and a full shard removes the rows of deleted pools. It reads each hold once per term and per deletion, at up to 12,000 a second. Walking a deleted
pool's own list would be faster, but finding those pools needs a scan or a change of format.

**Cost.** The count is fixed, so a machine still needs the memory for it. Pools have no such limit, since only an administrator creates them.

**Test.** `TestOpenHoldsAreBounded`, which takes about 12 s and 0.8 GB. With the limit's check removed, it fails for both excess holds. On three real nodes, exactly 2,000,000 holds with short ids were granted, the leader used 0.7 GB, and
the limit held across a failover.
