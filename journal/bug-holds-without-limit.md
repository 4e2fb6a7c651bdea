# Nothing refused holds

**Found by** a model that tested overload.

**Symptom.** 9 million open holds took 10 GB. At 4 GiB of rows a checkpoint would stop every replica of the shard.

**Cause.** Each hold is a row in memory, and no limit applied to them.

**Fix.** A shard with 2,000,000 open holds, including those whose expiry waits, gives a new one `503 overloaded`. Replays, permanent grants, confirms and releases continue. With the
longest ids those rows fill an eighth of the checkpoint's limit. A limit from the machine's free memory was rejected: the leader decides, but its followers hold the same rows.

**Cost.** One pool's holds can exclude another's at that shard. The count is fixed, so a machine still needs the memory for it. Pools have no such limit, since only an administrator creates them.

**Test.** `TestOpenHoldsAreBounded`, which takes 8 s and 0.8 GB. On three real nodes, exactly 2,000,000 holds with short ids were granted, the leader used 0.7 GB, and
the limit held across a failover.
