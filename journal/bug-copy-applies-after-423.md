# A call that was sent once and got `423` took effect

**Found by** a model that reproduced the project's recorded wrong answers, and for amendments a model that tested orders on real processes.

**Symptom.** A node was paused around the opening. One copy of a forwarded grant or amendment got `423`, which the caller received, and another was decided after the opening.

**Cause.** Routers and the transport both copy a call, and a `423` saved nothing. The refusal of an open or close beyond the pool's limit had the same gap.

**Fix.** The shard keeps a watermark of each node's refused call ids in a row, and decides no call at or below it: see [Delayed copies](../spec/opening.md#delayed-copies). It applies from cluster version 9.

**Rejected.** A saved result for each `423` would fill the disk before an opening. An earlier prototype responded `423` below the watermark, which is wrong for an open pool or option; the router now repeats such a call under a new id.

**Limit.** An attempt that a client or a proxy has given up is another call, and can still be granted. A shard keeps the watermarks of a node's last 8 processes, each for 2^32 calls.

**Cost.** One row of up to 64 bytes for each node, written once per batch with a `423`. A call that a refused one has overtaken takes one more round trip to its shard.

**Test.** `TestDelayedCopyOfACallThatGotPoolClosedHasNoEffect` and `TestNoCopyOfACallContradictsItsFinalResponse` failed before.
