# A new pool's complete status omitted an acknowledged grant

**Found by** a model that checked its record of requests under faults, also on `121a5fa5`.

**How it showed.** For 1 s after a pool's creation, a status at the creating node promises every earlier grant. When the selling site was cut off in that second, the status waited, and then said `complete: true, allocated: 0`.

**Cause.** The status waited for a reading from after the call, but judged completeness by the ordinary limit of 1 s before it.

**Fix.** Both use the time of the call.

**Cost.** Such a status can wait a second time, for up to 1 s, and is then incomplete.

**Test.** `TestStatusOfOwnNewPoolIsIncompleteWithoutAnEarlierGrant` failed before. The finder's case went from 5 of 5 stale statuses to none.
