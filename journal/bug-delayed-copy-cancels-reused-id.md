# A delayed copy of a write acted on the next use of its id

**Found by** a model that tested the core with paused nodes.

**How it showed.** While a gateway was paused, orders were cancelled with one request each, their pool was deleted, and their ids were granted in another pool. The gateway resumed and forwarded
the first copies, which released 3 of 42 new grants. A copy that arrived before the new grant closed the id instead.

**Cause.** Routers resend calls and rely on the saved result. A deletion drops that result, and nothing bounded the age of a copy.

**Fix.** A shard has a logical clock that ticks at each tombstone, and a forwarded write with an earlier reading is stale: see "Freed ids" in `spec/adjustments.md`.
The same rule covers a restricted token's grant or adjustment, whose `403` is not saved. Other grants name their deleted pool, and the id of an adjustment is never freed.

**Rejected designs.**
- Comparing the count of deletions alone starves a remote router for as long as a pool is deleted in every round trip.
- Reading the clock at each send lets a copy carry a tick that follows its call's execution. The reading is therefore fixed for a call id.
- The purge generation rises one step after the tombstone that frees the ids.
- A stale confirm could lose its hold during the extra round trip, so the hold waits for the repeat.

**Cost.** After a deletion or a recovery, a router's writes to grants, and restricted tokens' grants, take one more round trip to each shard until the first stale response has arrived.
Each stale id costs a row write, and up to 65,536 entries stay in a leader's memory. A hold whose confirm was stale can expire 750 ms late. Requests, responses and the deletion row have appended fields.

**Limits.** Routers and leaders of `121a5fa5` apply no rule. A detached confirm, whose caller got `503`, keeps its own check by time.

**Tests.** `TestDelayedCopyHasNoEffectOnAFreedID`, and those of `stale_write_test.go`.
