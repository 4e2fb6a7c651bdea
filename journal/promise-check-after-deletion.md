# What the promise check believes about closed and deleted pools

**Problem.** Two checkers had been written apart. One assumed that a write's `404` is saved, and that a deleted pool keeps its ids. The other assumed neither, but knew
carts, closes and the feed.

| Question | Rejected | Chosen |
| --- | --- | --- |
| A write's `404` | Provisional | Saved. It closes the id, also for a cart or an extension |
| `423` | A single attempt that got it has no effect | Undecided. It is not saved, and a node can forward several copies of one attempt. A `423` that begins after an outcome is still a violation |
| Responses that end after a deletion began | Ignore all, or only `pool_not_found` | Ignore those that a freed id can cause, and reads of the pool. A grant, a `sold_out` or an adjustment is checked as ever |
| A refused deletion | It covers the attempts that ended before it began | It covers every attempt with its key, and the pool counts as live |
| A deleted pool's events | None after the deletion | A consumer has each grant's event, or a `purged` event |

Ignoring everything after a deletion's start would hide an oversell during the deletion. With a refused deletion as that start, it would also end the checks of a live pool.

**The first run found two bugs**, each in five or four of six scenarios, which no unit test had.

- The key of a cart's saved refusal held the pool that was listed first. A repeat in another order was executed again, and could be granted after a final `404`.
- The replay of a saved `404` or `422` of a confirm or an extension said `Escrowd-Grant-State: none` about a live hold. That replay reads no grant, so it now has no such header.
